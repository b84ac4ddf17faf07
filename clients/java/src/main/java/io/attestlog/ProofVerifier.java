package io.attestlog;

import java.util.List;
import java.util.UUID;

/**
 * Verifies stored proofs offline, and throws {@link AttestlogException.Verification} for an invalid one. It is
 * thread-safe. Reuse one: it caches certificates, which the receipts of a block share.
 */
public final class ProofVerifier {
    private final Session session;

    public ProofVerifier(Genesis genesis) {
        session = new Session(genesis.createSettings().writeBoolean(false));
    }

    /** Returns the outcome that {@code receipt} proves. Its operation must equal {@code expected}, unless that is null. */
    public Entry verifyReceipt(byte[] receipt, Operation expected) {
        RequestWriter request = new RequestWriter("verify_receipt").writeBytes(receipt);
        return Entry.readEntry(session.callMethod(request.writeNullable(expected, Operation::writeOperation)));
    }

    public Account verifyBalance(byte[] proof, long accountId) {
        RequestWriter request = new RequestWriter("verify_balance").writeBytes(proof).writeLong(accountId);
        return Account.readAccount(session.callMethod(request));
    }

    public Statement verifyStatement(byte[] statement, long accountId) {
        RequestWriter request = new RequestWriter("verify_statement").writeBytes(statement);
        return Statement.readStatement(session.callMethod(Statement.writeSubject(request, accountId)));
    }

    public Statement verifyStatement(byte[] statement, UUID holdId) {
        RequestWriter request = new RequestWriter("verify_statement").writeBytes(statement);
        return Statement.readStatement(session.callMethod(Statement.writeSubject(request, holdId)));
    }

    /** Returns whether the statements of {@link Outcome#absence} prove that {@code id} has no outcome and never can. */
    public boolean isExpired(UUID id, List<byte[]> statements) {
        RequestWriter request = new RequestWriter("is_expired").writeUuid(id);
        return session.callMethod(request.writeList(statements, RequestWriter::writeBytes)).readBoolean();
    }
}

package io.attestlog;

import io.attestlog.Dispatcher.Call;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Submits operations and reads the log. It trusts the genesis and no server. It is thread-safe, and concurrent calls
 * share envelopes and requests, so create one for a process.
 *
 * <p>Each blocking method has an asynchronous form. Interrupting the one or cancelling the other stops its retries, but
 * a submission may still commit.
 */
public final class Client implements AutoCloseable {
    final Dispatcher dispatcher;
    private final Duration timeout;
    /** Null for fresh reads. */
    private final Long minHeight;

    Client(Dispatcher dispatcher, Duration timeout, Long minHeight) {
        this.dispatcher = dispatcher;
        this.timeout = timeout;
        this.minHeight = minHeight;
    }

    public static ClientBuilder builder(Genesis genesis) {
        return new ClientBuilder(genesis);
    }

    /** Returns a view of this client with another timeout. Closing either closes both. */
    public Client withTimeout(Duration timeout) {
        return new Client(dispatcher, checkTimeout(timeout), minHeight);
    }

    /** Returns a view whose reads wait for {@code minHeight} instead of a freshness round, and so need no quorum. */
    public Client withMinHeight(long minHeight) {
        return new Client(dispatcher, timeout, checkHeight(minHeight));
    }

    /** Returns the highest height that a proof has shown. No later read of an account is below it. */
    public long verifiedHeight() {
        return dispatcher.session.callMethod(new RequestWriter("get_verified_height")).readLong();
    }

    /** Returns the proofs that lead to the latest verified epoch, for {@link Genesis#withEpochProofs}. */
    public byte[] epochProofs() {
        return dispatcher.session.callMethod(new RequestWriter("get_epoch_proofs")).readBytes();
    }

    /** Returns the latest verified checkpoint as {@code EPOCH:HEIGHT:HASH}, like {@code attestlog epoch status}. */
    public String checkpoint() {
        return dispatcher.session.callMethod(new RequestWriter("get_checkpoint")).readText();
    }

    /**
     * Returns an outcome for each operation, {@code PENDING} if none is proven within the timeout. It is safe to repeat.
     *
     * @throws AttestlogException.Refused only if the gateways refused every attempt
     */
    public List<Outcome> submit(List<Operation> operations) throws InterruptedException {
        return dispatcher.runCall(new Call<>(createSubmission(null, operations), Outcome::readOutcomes));
    }

    public CompletableFuture<List<Outcome>> submitAsync(List<Operation> operations) {
        return dispatcher.runCallAsync(new Call<>(createSubmission(null, operations), Outcome::readOutcomes));
    }

    public Outcome submit(Operation operation) throws InterruptedException {
        return submit(List.of(operation)).get(0);
    }

    public CompletableFuture<Outcome> submitAsync(Operation operation) {
        RequestWriter request = createSubmission(null, List.of(operation));
        return dispatcher.runCallAsync(new Call<>(request, reader -> Outcome.readOutcomes(reader).get(0)));
    }

    /**
     * Submits {@code group} as one linked group, which takes effect once for {@code key}, whatever its ids. A retry
     * returns the first attempt's outcomes and ids, or {@code CONFLICT} if its content differs.
     */
    public List<Outcome> submitWithKey(String key, List<Operation> group) throws InterruptedException {
        RequestWriter request = createSubmission(Objects.requireNonNull(key, "key"), group);
        return dispatcher.runCall(new Call<>(request, Outcome::readOutcomes));
    }

    public CompletableFuture<List<Outcome>> submitWithKeyAsync(String key, List<Operation> group) {
        RequestWriter request = createSubmission(Objects.requireNonNull(key, "key"), group);
        return dispatcher.runCallAsync(new Call<>(request, Outcome::readOutcomes));
    }

    /** Submits nothing, and compares consecutive operations with the log as linked groups. */
    public List<Outcome> lookUpOperations(List<Operation> operations) throws InterruptedException {
        return dispatcher.runCall(createOperationLookup(operations));
    }

    public CompletableFuture<List<Outcome>> lookUpOperationsAsync(List<Operation> operations) {
        return dispatcher.runCallAsync(createOperationLookup(operations));
    }

    /** Like {@link #lookUpOperations}, but never gives {@code CONFLICT}. */
    public List<Outcome> lookUpIds(List<UUID> ids) throws InterruptedException {
        return dispatcher.runCall(createIdLookup(ids));
    }

    public CompletableFuture<List<Outcome>> lookUpIdsAsync(List<UUID> ids) {
        return dispatcher.runCallAsync(createIdLookup(ids));
    }

    /**
     * Returns the account after every receipt that any client had before the call. It is empty only if verifiers with a
     * third of the stake have signed that the account does not exist.
     */
    public Optional<Account> readAccount(long accountId) throws InterruptedException {
        return dispatcher.runCall(createAccountRead(accountId));
    }

    public CompletableFuture<Optional<Account>> readAccountAsync(long accountId) {
        return dispatcher.runCallAsync(createAccountRead(accountId));
    }

    /**
     * Returns the outcomes of the first attempt under {@code key}, and submits nothing. The list is empty while the key is
     * not bound: an attempt may still be on its way, or the key period has ended.
     */
    public List<Outcome> lookUpKey(String key) throws InterruptedException {
        return dispatcher.runCall(createKeyLookup(key));
    }

    public CompletableFuture<List<Outcome>> lookUpKeyAsync(String key) {
        return dispatcher.runCallAsync(createKeyLookup(key));
    }

    /** Returns one page of an account's entries, each with the balance after it. */
    public HistoryPage readHistory(HistoryQuery query) throws InterruptedException {
        return dispatcher.runCall(createHistoryRead(query));
    }

    public CompletableFuture<HistoryPage> readHistoryAsync(HistoryQuery query) {
        return dispatcher.runCallAsync(createHistoryRead(query));
    }

    /**
     * Returns the balance at the last block up to {@code timeMicros}, or empty if the account did not exist then. It waits
     * until a later block is final.
     */
    public Optional<PastBalance> readPastBalance(long accountId, long timeMicros) throws InterruptedException {
        return dispatcher.runCall(createPastBalanceRead(accountId, timeMicros));
    }

    public CompletableFuture<Optional<PastBalance>> readPastBalanceAsync(long accountId, long timeMicros) {
        return dispatcher.runCallAsync(createPastBalanceRead(accountId, timeMicros));
    }

    /** Returns empty if the hold was never opened, or has been captured, voided or released. */
    public Optional<Hold> readHold(UUID holdId) throws InterruptedException {
        return dispatcher.runCall(createHoldRead(holdId));
    }

    public CompletableFuture<Optional<Hold>> readHoldAsync(UUID holdId) {
        return dispatcher.runCallAsync(createHoldRead(holdId));
    }

    /** Has a quorum sign the state of an account. It needs a gateway. */
    public Statement readStatement(long accountId) throws InterruptedException {
        return dispatcher.runCall(createStatementRead(accountId));
    }

    public CompletableFuture<Statement> readStatementAsync(long accountId) {
        return dispatcher.runCallAsync(createStatementRead(accountId));
    }

    /** Has a quorum sign the state of a hold. It needs a gateway. */
    public Statement readStatement(UUID holdId) throws InterruptedException {
        return dispatcher.runCall(createStatementRead(holdId));
    }

    public CompletableFuture<Statement> readStatementAsync(UUID holdId) {
        return dispatcher.runCallAsync(createStatementRead(holdId));
    }

    /** Returns a final header that covers every earlier receipt. */
    public Header readHead() throws InterruptedException {
        return dispatcher.runCall(new Call<>(createRequest("read_head"), Header::readHeader));
    }

    public CompletableFuture<Header> readHeadAsync() {
        return dispatcher.runCallAsync(new Call<>(createRequest("read_head"), Header::readHeader));
    }

    /**
     * Returns a receipt that the latest verifiers have signed, or {@code receipt} if it is still valid. It needs a gateway.
     *
     * @throws AttestlogException.Verification if the receipt is not in the log
     */
    public byte[] renewReceipt(byte[] receipt) throws InterruptedException {
        return dispatcher.runCall(createRenewal(receipt));
    }

    public CompletableFuture<byte[]> renewReceiptAsync(byte[] receipt) {
        return dispatcher.runCallAsync(createRenewal(receipt));
    }

    /** Follows the log from {@link Cursor#atPosition}, or from the cursor of an earlier batch. */
    public LogFollower followLog(Cursor cursor) {
        return new LogFollower(this, cursor);
    }

    /** Waits for the calls in progress, and closes the connections. Later calls throw {@link IllegalStateException}. */
    @Override
    public void close() {
        dispatcher.close();
    }

    RequestWriter createRequest(String method) {
        long timeoutBits = Double.doubleToLongBits(timeout.getSeconds() + timeout.getNano() / 1e9);
        return new RequestWriter(method).writeLong(timeoutBits).writeNullable(minHeight, RequestWriter::writeLong);
    }

    static Duration checkTimeout(Duration timeout) {
        if (timeout.isNegative() || timeout.isZero()) {
            throw new IllegalArgumentException("timeout must be positive, got " + timeout);
        }
        return timeout;
    }

    static long checkHeight(long height) {
        return checkNotNegative("height", height);
    }

    static long checkNotNegative(String name, long value) {
        if (value < 0) {
            throw new IllegalArgumentException(name + " must not be negative, got " + value);
        }
        return value;
    }

    private RequestWriter createSubmission(String key, List<Operation> operations) {
        operations.forEach(Operation::checkAmount);
        RequestWriter request = createRequest("submit").writeList(operations, Operation::writeOperation);
        return request.writeNullable(key, RequestWriter::writeText);
    }

    private Call<List<Outcome>> createOperationLookup(List<Operation> operations) {
        RequestWriter request = createRequest("look_up_outcomes")
                .writeList(operations, (writer, operation) -> Operation.writeOperation(writer.writeByte(1), operation));
        return new Call<>(request, Outcome::readOutcomes);
    }

    private Call<List<Outcome>> createIdLookup(List<UUID> ids) {
        RequestWriter request = createRequest("look_up_outcomes");
        return new Call<>(request.writeList(ids, (writer, id) -> writer.writeByte(0).writeUuid(id)), Outcome::readOutcomes);
    }

    private Call<List<Outcome>> createKeyLookup(String key) {
        return new Call<>(createRequest("look_up_key").writeText(key), Outcome::readOutcomes);
    }

    private Call<HistoryPage> createHistoryRead(HistoryQuery query) {
        return new Call<>(query.writeQuery(createRequest("read_history")), HistoryPage::readPage);
    }

    private Call<Optional<PastBalance>> createPastBalanceRead(long accountId, long timeMicros) {
        RequestWriter request = createRequest("read_past_balance").writeLong(accountId);
        request.writeLong(checkNotNegative("timeMicros", timeMicros));
        return new Call<>(request, reader -> reader.readOptional(PastBalance::readPastBalance));
    }

    private Call<Optional<Hold>> createHoldRead(UUID holdId) {
        return new Call<>(createRequest("read_hold").writeUuid(holdId), reader -> reader.readOptional(Hold::readHold));
    }

    private Call<Statement> createStatementRead(long accountId) {
        return new Call<>(Statement.writeSubject(createRequest("read_statement"), accountId), Statement::readStatement);
    }

    private Call<Statement> createStatementRead(UUID holdId) {
        return new Call<>(Statement.writeSubject(createRequest("read_statement"), holdId), Statement::readStatement);
    }

    private Call<byte[]> createRenewal(byte[] receipt) {
        return new Call<>(createRequest("renew_receipt").writeBytes(receipt), ResponseReader::readBytes);
    }

    private Call<Optional<Account>> createAccountRead(long accountId) {
        RequestWriter request = createRequest("read_account").writeLong(accountId);
        return new Call<>(request, reader -> reader.readOptional(Account::readAccount));
    }
}

package io.attestlog;

import java.util.Optional;
import java.util.UUID;

/**
 * What a quorum has signed about one account or hold. Both are empty if it did not exist, or was not open.
 *
 * @param account has an empty {@code proof}
 * @param encoded verifies offline, and shows no other account
 */
public record Statement(long height, long timestampMicros, Optional<Account> account, Optional<Hold> hold, byte[] encoded) {

    static RequestWriter writeSubject(RequestWriter writer, long accountId) {
        return writer.writeByte(0).writeLong(accountId);
    }

    static RequestWriter writeSubject(RequestWriter writer, UUID holdId) {
        return writer.writeByte(1).writeUuid(holdId);
    }

    static Statement readStatement(ResponseReader reader) {
        return new Statement(reader.readLong(), reader.readLong(), reader.readOptional(Account::readAccount),
                reader.readOptional(Hold::readHold), reader.readBytes());
    }
}

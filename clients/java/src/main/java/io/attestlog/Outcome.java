package io.attestlog;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;

/**
 * What is proven about one submitted operation.
 *
 * @param groupDiffers whether the log holds an id of this linked group in a group with other members
 * @param receipt proves {@code entry} to anyone with the genesis
 * @param absence the verifiers' signed statements that prove {@link Status#EXPIRED}
 * @param reason the cause of {@link Status#REJECTED}, such as {@code insufficient_funds}, or of {@link Status#UNKNOWN}
 * @param detail the diagnosis of {@link Status#PENDING}, for logs
 */
public record Outcome(
        UUID id,
        Status status,
        boolean groupDiffers,
        Optional<Entry> entry,
        Optional<byte[]> receipt,
        List<byte[]> absence,
        Optional<String> reason,
        Optional<String> detail) {

    private static final Status[] STATUSES = Status.values();

    public enum Status {
        /** The operation took effect. */
        COMMITTED,
        /** It changed nothing. A new id may be used. */
        REJECTED,
        /** The id, key or linked group is in the log with other content. A new id may pay twice. */
        CONFLICT,
        /** The id has no outcome and never can. A new id may be used. */
        EXPIRED,
        /** The log cannot know. A new id may pay twice. */
        UNKNOWN,
        /** Nothing was proven within the timeout, and the money may have moved. Submit the same operation again. */
        PENDING
    }

    static List<Outcome> readOutcomes(ResponseReader reader) {
        List<byte[]> statements = reader.readList(statement -> {
            statement.readShort(); // The verifier
            statement.readList(ResponseReader::readUuid);
            return statement.readBytes();
        });
        return reader.readList(outcome -> readOutcome(outcome, statements));
    }

    private static Outcome readOutcome(ResponseReader reader, List<byte[]> statements) {
        UUID id = reader.readUuid();
        Status status = STATUSES[reader.readByte()];
        boolean groupDiffers = reader.readBoolean();
        Optional<Entry> entry = reader.readOptional(Entry::readEntry);
        if (entry.isEmpty()) {
            return new Outcome(id, status, groupDiffers, entry, Optional.empty(),
                    reader.readList(index -> statements.get(index.readInt())),
                    reader.readOptional(ResponseReader::readText), reader.readOptional(ResponseReader::readText));
        }
        Optional<String> reason = entry.filter(logged -> status == Status.REJECTED)
                .map(logged -> logged.result().name().toLowerCase(Locale.ROOT));
        return new Outcome(
                id, status, groupDiffers, entry, Optional.of(reader.readBytes()), List.of(), reason, Optional.empty());
    }
}

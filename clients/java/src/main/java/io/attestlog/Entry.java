package io.attestlog;

import java.util.Optional;
import java.util.OptionalLong;
import java.util.UUID;

/**
 * One log position.
 *
 * @param origin the id of the API token for which a gateway signed, or 0
 * @param movement what changed the balances. Count money by it: for an {@code upTo} transfer and a capture it is not in
 *     the operation, and a hold has none.
 * @param releasedAmount what a capture, void or expiry returned to the payer
 * @param firstPosition for {@link Result#DUPLICATE_KEY}, the position of the group that bound the key
 */
public record Entry(
        long position,
        long height,
        long timestampMicros,
        Operation operation,
        int signerIndex,
        Result result,
        long origin,
        Optional<UUID> keyHash,
        Optional<Movement> movement,
        long releasedAmount,
        OptionalLong firstPosition) {

    private static final Result[] RESULTS = Result.values();

    /** All three are unsigned. */
    public record Movement(long debit, long credit, long amount) {}

    static Entry readEntry(ResponseReader reader) {
        return new Entry(reader.readLong(), reader.readLong(), reader.readLong(), Operation.readOperation(reader),
                reader.readShort(), RESULTS[reader.readByte()], reader.readLong(),
                keepIf(reader.readBoolean(), reader.readUuid()),
                keepIf(reader.readBoolean(), new Movement(reader.readLong(), reader.readLong(), reader.readLong())),
                reader.readLong(), keepLongIf(reader.readBoolean(), reader.readLong()));
    }

    private static <T> Optional<T> keepIf(boolean isPresent, T value) {
        return isPresent ? Optional.of(value) : Optional.empty();
    }

    private static OptionalLong keepLongIf(boolean isPresent, long value) {
        return isPresent ? OptionalLong.of(value) : OptionalLong.empty();
    }
}

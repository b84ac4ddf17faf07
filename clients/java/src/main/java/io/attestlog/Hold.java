package io.attestlog;

import java.util.UUID;

/**
 * A hold that is open after the block at {@code height}. The accounts and the amount are unsigned.
 *
 * @param position that of the entry that opened it
 */
public record Hold(UUID id, long debit, long credit, long amount, long expiresAtMicros, long position, long height) {

    static Hold readHold(ResponseReader reader) {
        return new Hold(reader.readUuid(), reader.readLong(), reader.readLong(), reader.readLong(), reader.readLong(),
                reader.readLong(), reader.readLong());
    }
}

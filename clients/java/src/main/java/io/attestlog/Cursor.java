package io.attestlog;

import java.util.HexFormat;

/**
 * The next position, and the block of the last delivered entry. {@code height} is 0 before the first entry.
 *
 * @param incarnation one whose log holds the block. Once the block is pruned, it shows whether a recovery has kept it.
 */
public record Cursor(long position, long height, long timestampMicros, String blockHash, String incarnation) {
    private static final String ZERO_HASH = "0".repeat(64);

    public Cursor {
        if (position < 0 || height < 0 || timestampMicros < 0 || !isHash(blockHash) || !isHash(incarnation)) {
            throw new IllegalArgumentException("a cursor needs non-negative numbers and hashes of 64 hexadecimal digits");
        }
    }

    /** For a log that has never been recovered. */
    public Cursor(long position, long height, long timestampMicros, String blockHash) {
        this(position, height, timestampMicros, blockHash, ZERO_HASH);
    }

    private static boolean isHash(String text) {
        return text.matches("[0-9a-f]{64}");
    }

    public static Cursor atPosition(long position) {
        return new Cursor(position, 0, 0, ZERO_HASH);
    }

    /** The inverse of {@link #serialize}. The Python client uses the same text. */
    public static Cursor deserialize(String text) {
        String[] fields = text.strip().split(":", -1);
        if (fields.length != 4 && fields.length != 5) {
            throw new IllegalArgumentException("cursor must be POSITION:HEIGHT:TIMESTAMP:HASH[:INCARNATION], got " + text);
        }
        return new Cursor(Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]), fields[3],
                fields.length == 5 ? fields[4] : ZERO_HASH);
    }

    public String serialize() {
        String suffix = incarnation.equals(ZERO_HASH) ? "" : ":" + incarnation;
        return position + ":" + height + ":" + timestampMicros + ":" + blockHash + suffix;
    }

    void writeCursor(RequestWriter writer) {
        writer.writeLong(position).writeLong(height).writeLong(timestampMicros);
        writer.writeArray(HexFormat.of().parseHex(blockHash + incarnation));
    }
}

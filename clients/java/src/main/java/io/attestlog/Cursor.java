package io.attestlog;

import java.util.HexFormat;

/** The next position, and the block of the last delivered entry. {@code height} is 0 before the first entry. */
public record Cursor(long position, long height, long timestampMicros, String blockHash) {
    public Cursor {
        if (position < 0 || height < 0 || timestampMicros < 0 || !blockHash.matches("[0-9a-f]{64}")) {
            throw new IllegalArgumentException("a cursor needs non-negative numbers and a hash of 64 hexadecimal digits");
        }
    }

    public static Cursor atPosition(long position) {
        return new Cursor(position, 0, 0, "0".repeat(64));
    }

    /** The inverse of {@link #serialize}. The Python client uses the same text. */
    public static Cursor deserialize(String text) {
        String[] fields = text.strip().split(":", -1);
        if (fields.length != 4) {
            throw new IllegalArgumentException("cursor must be POSITION:HEIGHT:TIMESTAMP:HASH, got " + text);
        }
        return new Cursor(Long.parseLong(fields[0]), Long.parseLong(fields[1]), Long.parseLong(fields[2]), fields[3]);
    }

    public String serialize() {
        return position + ":" + height + ":" + timestampMicros + ":" + blockHash;
    }

    void writeCursor(RequestWriter writer) {
        writer.writeLong(position).writeLong(height).writeLong(timestampMicros);
        writer.writeArray(HexFormat.of().parseHex(blockHash));
    }
}

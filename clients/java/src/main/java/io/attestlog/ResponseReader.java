package io.attestlog;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Function;

/** Reads a response of the native library. */
final class ResponseReader {
    private final ByteBuffer buffer;

    ResponseReader(ByteBuffer buffer) {
        this.buffer = buffer.order(ByteOrder.LITTLE_ENDIAN);
    }

    static ResponseReader openResponse(byte[] response) {
        return new ResponseReader(ByteBuffer.wrap(response)).checkStatus();
    }

    /** Returns this reader at the result, or throws the error. */
    ResponseReader checkStatus() {
        int status = readByte();
        if (status == 0) {
            return this;
        }
        int statusCode = readShort();
        String message = readText();
        throw switch (status) {
            case 1 -> new IllegalArgumentException(message);
            case 2 -> new AttestlogException.Refused(message, statusCode);
            case 3 -> new AttestlogException.Unavailable(message);
            case 4 -> new AttestlogException.LogDiverged(message);
            case 5 -> new AttestlogException.Verification(message);
            case 7 -> new AttestlogException.Unconfirmed(message);
            default -> new AttestlogException(message);
        };
    }

    int readByte() {
        return Byte.toUnsignedInt(buffer.get());
    }

    boolean readBoolean() {
        return buffer.get() != 0;
    }

    int readShort() {
        return Short.toUnsignedInt(buffer.getShort());
    }

    int readInt() {
        return buffer.getInt();
    }

    long readLong() {
        return buffer.getLong();
    }

    BigInteger readBalance() {
        BigInteger lowBits = new BigInteger(Long.toUnsignedString(readLong()));
        return BigInteger.valueOf(readLong()).shiftLeft(Long.SIZE).add(lowBits);
    }

    String readCurrency() {
        return new String(readArray(3), StandardCharsets.US_ASCII);
    }

    UUID readUuid() {
        return new UUID(Long.reverseBytes(readLong()), Long.reverseBytes(readLong()));
    }

    byte[] readArray(int length) {
        byte[] bytes = new byte[length];
        buffer.get(bytes);
        return bytes;
    }

    byte[] readBytes() {
        return readArray(readInt());
    }

    String readText() {
        return new String(readBytes(), StandardCharsets.UTF_8);
    }

    String readHash() {
        return HexFormat.of().formatHex(readArray(32));
    }

    /** Like {@link #readBytes}, without a copy. */
    ResponseReader readNested() {
        int length = readInt();
        ByteBuffer nested = buffer.slice(buffer.position(), length);
        buffer.position(buffer.position() + length);
        return new ResponseReader(nested);
    }

    <T> List<T> readList(Function<ResponseReader, T> readItem) {
        int count = readInt();
        List<T> items = new ArrayList<>(count);
        while (items.size() < count) {
            items.add(readItem.apply(this));
        }
        return Collections.unmodifiableList(items);
    }

    <T> Optional<T> readOptional(Function<ResponseReader, T> readValue) {
        return readBoolean() ? Optional.of(readValue.apply(this)) : Optional.empty();
    }
}

package io.attestlog;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.Collection;
import java.util.UUID;
import java.util.function.BiConsumer;

/** Builds a request to the native library. */
final class RequestWriter {
    private ByteBuffer buffer = ByteBuffer.allocate(128).order(ByteOrder.LITTLE_ENDIAN);

    /** {@code text} is the method's name, or the genesis of a new session. */
    RequestWriter(String text) {
        writeText(text);
    }

    RequestWriter writeByte(int value) {
        reserveBytes(1).put((byte) value);
        return this;
    }

    RequestWriter writeBoolean(boolean value) {
        return writeByte(value ? 1 : 0);
    }

    RequestWriter writeShort(int value) {
        reserveBytes(2).putShort((short) value);
        return this;
    }

    RequestWriter writeLong(long value) {
        reserveBytes(8).putLong(value);
        return this;
    }

    RequestWriter writeUuid(UUID value) {
        writeLong(Long.reverseBytes(value.getMostSignificantBits()));
        return writeLong(Long.reverseBytes(value.getLeastSignificantBits()));
    }

    RequestWriter writeArray(byte[] bytes) {
        reserveBytes(bytes.length).put(bytes);
        return this;
    }

    RequestWriter writeBytes(byte[] bytes) {
        reserveBytes(4).putInt(bytes.length);
        return writeArray(bytes);
    }

    RequestWriter writeText(String text) {
        // `getBytes` replaces an unpaired surrogate, which would make two idempotency keys equal.
        byte[] bytes = text.getBytes(StandardCharsets.UTF_8);
        if (!new String(bytes, StandardCharsets.UTF_8).equals(text)) {
            throw new IllegalArgumentException("a text argument has an unpaired surrogate");
        }
        return writeBytes(bytes);
    }

    <T> RequestWriter writeList(Collection<T> items, BiConsumer<RequestWriter, T> writeItem) {
        reserveBytes(4).putInt(items.size());
        items.forEach(item -> writeItem.accept(this, item));
        return this;
    }

    <T> RequestWriter writeNullable(T value, BiConsumer<RequestWriter, T> writeValue) {
        writeBoolean(value != null);
        if (value != null) {
            writeValue.accept(this, value);
        }
        return this;
    }

    byte[] toBytes() {
        return Arrays.copyOf(buffer.array(), buffer.position());
    }

    ResponseReader callFunction() {
        return ResponseReader.openResponse(Native.callFunction(toBytes()));
    }

    private ByteBuffer reserveBytes(int count) {
        if (buffer.remaining() < count) {
            buffer = ByteBuffer.allocate(2 * buffer.capacity() + count).order(buffer.order()).put(buffer.flip());
        }
        return buffer;
    }
}

package io.attestlog;

import java.math.BigInteger;

/** {@code height} and {@code timestampMicros} are those of the last block up to the requested time. */
public record PastBalance(String currency, BigInteger balance, long height, long timestampMicros) {

    static PastBalance readPastBalance(ResponseReader reader) {
        return new PastBalance(reader.readCurrency(), reader.readBalance(), reader.readLong(), reader.readLong());
    }
}

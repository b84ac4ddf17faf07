package io.attestlog;

import java.math.BigInteger;
import java.util.Optional;

/**
 * The state of an account after the block at {@code height}, as {@code proof} shows it. {@code id} is unsigned.
 *
 * <p>A read also verifies {@code held}, {@code available} and the limits, where empty is no limit. {@code proof} does not
 * cover them, so {@link ProofVerifier#verifyBalance} leaves all four empty.
 */
public record Account(
        long id,
        String currency,
        BigInteger balance,
        boolean isIssuer,
        boolean isFrozen,
        long height,
        long timestampMicros,
        byte[] proof,
        boolean isFrozenForDebits,
        boolean isFrozenForCredits,
        Optional<BigInteger> held,
        Optional<BigInteger> available,
        Optional<BigInteger> minBalance,
        Optional<BigInteger> maxBalance) {

    static Account readAccount(ResponseReader reader) {
        return new Account(reader.readLong(), reader.readCurrency(),
                reader.readBalance(), reader.readBoolean(), reader.readBoolean(), reader.readLong(), reader.readLong(),
                reader.readBytes(), reader.readBoolean(), reader.readBoolean(),
                reader.readOptional(ResponseReader::readBalance), reader.readOptional(ResponseReader::readBalance),
                reader.readOptional(ResponseReader::readBalance), reader.readOptional(ResponseReader::readBalance));
    }
}

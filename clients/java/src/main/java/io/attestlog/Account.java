package io.attestlog;

import java.math.BigInteger;
import java.nio.charset.StandardCharsets;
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
        return new Account(reader.readLong(), new String(reader.readArray(3), StandardCharsets.US_ASCII),
                readBalance(reader), reader.readBoolean(), reader.readBoolean(), reader.readLong(), reader.readLong(),
                reader.readBytes(), reader.readBoolean(), reader.readBoolean(),
                reader.readOptional(Account::readBalance), reader.readOptional(Account::readBalance),
                reader.readOptional(Account::readBalance), reader.readOptional(Account::readBalance));
    }

    private static BigInteger readBalance(ResponseReader reader) {
        BigInteger lowBits = new BigInteger(Long.toUnsignedString(reader.readLong()));
        return BigInteger.valueOf(reader.readLong()).shiftLeft(Long.SIZE).add(lowBits);
    }
}

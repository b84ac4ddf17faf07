package io.attestlog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HexFormat;

/** A private key that signs envelopes, with its index in the ledger's signer table. */
public final class Signer {
    private final byte[] seed;
    private final int index;

    /** {@code seed} is the 32-byte Ed25519 private key. */
    public Signer(byte[] seed, int index) {
        this.seed = checkSeed(seed).clone();
        this.index = Operation.checkShort("index", index);
    }

    /** Reads a key file of {@code attestlog keygen}, whose key is in the genesis. */
    public static Signer loadFile(Genesis genesis, Path path) throws IOException {
        byte[] seed = readSeed(path);
        int index = genesis.signerKeys.indexOf(derivePublicKey(seed));
        if (index < 0) {
            throw new IllegalArgumentException("the key in " + path + " is not in the genesis; pass its signer index");
        }
        return new Signer(seed, index);
    }

    /** Reads a key file whose key was added after the genesis. */
    public static Signer loadFile(Path path, int index) throws IOException {
        return new Signer(readSeed(path), index);
    }

    public int index() {
        return index;
    }

    /** Returns the public key in hex. */
    public String publicKey() {
        return derivePublicKey(seed);
    }

    static void writeSigner(RequestWriter writer, Signer signer) {
        writer.writeShort(signer.index).writeArray(signer.seed);
    }

    private static String derivePublicKey(byte[] seed) {
        return new RequestWriter("get_public_key").writeArray(checkSeed(seed)).callFunction().readHash();
    }

    private static byte[] checkSeed(byte[] seed) {
        if (seed.length != 32) {
            throw new IllegalArgumentException("seed has " + seed.length + " bytes, expected 32");
        }
        return seed;
    }

    private static byte[] readSeed(Path path) throws IOException {
        String mode = PosixFilePermissions.toString(Files.getPosixFilePermissions(path));
        if (!mode.matches("....-.---")) {
            throw new IllegalArgumentException("key file " + path + " has mode " + mode + ", expected at most 0640");
        }
        String text = Files.readString(path).strip();
        // The parser's message would quote a part of the secret.
        if (!text.matches("\\p{XDigit}{64}")) {
            throw new IllegalArgumentException("key file " + path + " must contain 64 hexadecimal digits");
        }
        return HexFormat.of().parseHex(text);
    }
}

package io.attestlog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The genesis file, which is the client's only root of trust, and what is known about later epochs. */
public final class Genesis {
    final List<String> signerKeys;
    private final String json;
    private final List<byte[]> epochProofs;
    private final List<String> checkpoints;
    private final Header header;

    private Genesis(String json, List<byte[]> epochProofs, List<String> checkpoints) {
        this.json = json;
        this.epochProofs = epochProofs;
        this.checkpoints = checkpoints;
        ResponseReader reader = new RequestWriter("parse_genesis").writeText(json).callFunction();
        header = Header.readHeader(reader);
        reader.readList(verifier -> List.of(verifier.readText(), verifier.readLong(), verifier.readHash()));
        signerKeys = reader.readList(ResponseReader::readHash);
    }

    /** Reads a file that was obtained out of band, and {@code epochs.bin} and {@code checkpoint} if they are beside it. */
    public static Genesis loadFile(Path path) throws IOException {
        Genesis genesis = parseJson(Files.readString(path));
        Path proofs = path.resolveSibling("epochs.bin");
        Path checkpoint = path.resolveSibling("checkpoint");
        genesis = Files.exists(proofs) ? genesis.withEpochProofs(Files.readAllBytes(proofs)) : genesis;
        return Files.exists(checkpoint) ? genesis.withCheckpoint(Files.readString(checkpoint)) : genesis;
    }

    public static Genesis parseJson(String json) {
        return new Genesis(json, List.of(), List.of());
    }

    /** Adds the {@link Client#epochProofs} of an earlier client. A stored proof of a later epoch needs them. */
    public Genesis withEpochProofs(byte[] proofs) {
        return new Genesis(json, Stream.concat(epochProofs.stream(), Stream.of(proofs.clone())).toList(), checkpoints);
    }

    /** Refuses every history that lacks the published {@code EPOCH:HEIGHT:HASH}, and every proof by retired keys. */
    public Genesis withCheckpoint(String checkpoint) {
        return new Genesis(json, epochProofs, Stream.concat(checkpoints.stream(), Stream.of(checkpoint)).toList());
    }

    /** Returns the header at height 0. */
    public Header header() {
        return header;
    }

    /** Returns the start of a session's settings. */
    RequestWriter createSettings() {
        RequestWriter settings = new RequestWriter(json).writeList(epochProofs, RequestWriter::writeBytes);
        return settings.writeList(checkpoints, RequestWriter::writeText);
    }
}

package io.attestlog;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** The genesis file, which is the client's only root of trust. Obtain it out of band. */
public final class Genesis {
    final String json;
    final List<String> signerKeys;
    private final Header header;

    private Genesis(String json) {
        this.json = json;
        ResponseReader reader = new RequestWriter("parse_genesis").writeText(json).callFunction();
        header = Header.readHeader(reader);
        reader.readList(verifier -> List.of(verifier.readText(), verifier.readLong(), verifier.readHash()));
        signerKeys = reader.readList(ResponseReader::readHash);
    }

    public static Genesis loadFile(Path path) throws IOException {
        return parseJson(Files.readString(path));
    }

    public static Genesis parseJson(String json) {
        return new Genesis(json);
    }

    /** Returns the header at height 0. */
    public Header header() {
        return header;
    }
}

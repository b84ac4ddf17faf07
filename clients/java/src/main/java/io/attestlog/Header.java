package io.attestlog;

/** A final block's header. Hashes are in hex. */
public record Header(
        String clusterId,
        long epoch,
        long height,
        String parentHash,
        long timestampMicros,
        long firstPosition,
        int entryCount,
        String stateRoot) {

    /** Returns the position after the block's last entry. */
    public long endPosition() {
        return firstPosition + entryCount;
    }

    static Header readHeader(ResponseReader reader) {
        reader.readShort(); // The version
        String clusterId = reader.readHash();
        long epoch = reader.readLong();
        long height = reader.readLong();
        String parentHash = reader.readHash();
        long timestampMicros = reader.readLong();
        long firstPosition = reader.readLong();
        int entryCount = reader.readInt();
        reader.readArray(3 * 32); // The hashes of the body, the entries and the write set
        String stateRoot = reader.readHash();
        reader.readOptional(ResponseReader::readHash); // The next epoch's hash
        reader.readOptional(ResponseReader::readHash); // The skip link
        reader.readOptional(ResponseReader::readHash); // The hash of the other tables
        return new Header(clusterId, epoch, height, parentHash, timestampMicros, firstPosition, entryCount, stateRoot);
    }
}

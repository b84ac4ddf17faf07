package io.attestlog;

import java.math.BigInteger;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * Entries that name one account, in the order of their query.
 *
 * @param nextPosition for {@link HistoryQuery#withFromPosition}, or empty on the last page. With a reference, even an
 *     empty page may have one.
 */
public record HistoryPage(long height, List<HistoryEntry> entries, OptionalLong nextPosition) {

    /** {@code balanceAfter} is empty only before blocks whose loss was accepted. */
    public record HistoryEntry(Entry entry, Optional<BigInteger> balanceAfter) {}

    static HistoryPage readPage(ResponseReader reader) {
        return new HistoryPage(reader.readLong(),
                reader.readList(item -> new HistoryEntry(Entry.readEntry(item), item.readOptional(ResponseReader::readBalance))),
                reader.readBoolean() ? OptionalLong.of(reader.readLong()) : OptionalLong.empty());
    }
}

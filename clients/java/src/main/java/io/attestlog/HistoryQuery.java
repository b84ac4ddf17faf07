package io.attestlog;

import java.util.UUID;

/** Selects one page of the entries that name an account. It is immutable. */
public final class HistoryQuery {
    private final long accountId;
    private final boolean isNewestFirst;
    private final int limit;
    // Each of these is null if it selects every entry.
    private final Long fromPosition;
    private final Long fromMicros;
    private final Long toMicros;
    private final UUID reference;

    private HistoryQuery(
            long accountId, boolean isNewestFirst, int limit, Long fromPosition, Long fromMicros, Long toMicros,
            UUID reference) {
        if (limit < 1) {
            throw new IllegalArgumentException("limit must be at least 1, got " + limit);
        }
        this.accountId = accountId;
        this.isNewestFirst = isNewestFirst;
        this.limit = limit;
        this.fromPosition = fromPosition;
        this.fromMicros = fromMicros;
        this.toMicros = toMicros;
        this.reference = reference;
    }

    /** A {@code limit} above 10,000 is lowered to that. */
    public static HistoryQuery oldestFirst(long accountId, int limit) {
        return new HistoryQuery(accountId, false, limit, null, null, null, null);
    }

    public static HistoryQuery newestFirst(long accountId, int limit) {
        return new HistoryQuery(accountId, true, limit, null, null, null, null);
    }

    /** Continues at the {@link HistoryPage#nextPosition} of the previous page. */
    public HistoryQuery withFromPosition(long position) {
        Client.checkNotNegative("position", position);
        return new HistoryQuery(accountId, isNewestFirst, limit, position, fromMicros, toMicros, reference);
    }

    /** Selects the blocks from {@code fromMicros}, inclusive, to {@code toMicros}, exclusive, since the Unix epoch. */
    public HistoryQuery withPeriod(long fromMicros, long toMicros) {
        Client.checkNotNegative("fromMicros", fromMicros);
        Client.checkNotNegative("toMicros", toMicros);
        return new HistoryQuery(accountId, isNewestFirst, limit, fromPosition, fromMicros, toMicros, reference);
    }

    public HistoryQuery withReference(UUID reference) {
        return new HistoryQuery(accountId, isNewestFirst, limit, fromPosition, fromMicros, toMicros, reference);
    }

    /** Takes the same text as {@link Operation#withReference(String)}. */
    public HistoryQuery withReference(String reference) {
        return withReference(Operation.parseReference(reference));
    }

    RequestWriter writeQuery(RequestWriter writer) {
        return writer.writeLong(accountId).writeBoolean(isNewestFirst).writeLong(limit)
                .writeNullable(fromPosition, RequestWriter::writeLong).writeNullable(fromMicros, RequestWriter::writeLong)
                .writeNullable(toMicros, RequestWriter::writeLong).writeNullable(reference, RequestWriter::writeUuid);
    }
}

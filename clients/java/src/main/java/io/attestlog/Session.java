package io.attestlog;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;

/** A native session, which lives until it is released or this object is unreachable. */
final class Session {
    private static final Cleaner CLEANER = Cleaner.create();

    final long handle;
    private final Cleaner.Cleanable cleanable;
    private volatile boolean isReleased;

    Session(RequestWriter settings) {
        long handle = ResponseReader.openResponse(Native.openSession(settings.toBytes())).readLong();
        this.handle = handle;
        cleanable = CLEANER.register(this, () -> Native.releaseSession(handle));
    }

    ResponseReader callMethod(RequestWriter request) {
        if (isReleased) {
            throw new IllegalStateException("the client is closed");
        }
        try {
            return ResponseReader.openResponse(Native.callMethod(handle, request.toBytes()));
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    void releaseHandle() {
        isReleased = true;
        cleanable.clean();
    }
}

package io.attestlog;

import java.lang.ref.Cleaner;
import java.lang.ref.Reference;

/** A native session, which lives until this object is unreachable. */
final class Session {
    private static final Cleaner CLEANER = Cleaner.create();

    final long handle;
    private final Cleaner.Cleanable cleanable;

    Session(RequestWriter settings) {
        long handle = ResponseReader.openResponse(Native.openSession(settings.toBytes())).readLong();
        this.handle = handle;
        cleanable = CLEANER.register(this, () -> Native.releaseSession(handle));
    }

    ResponseReader callMethod(RequestWriter request) {
        try {
            return ResponseReader.openResponse(Native.callMethod(handle, request.toBytes()));
        } finally {
            Reference.reachabilityFence(this);
        }
    }

    void releaseHandle() {
        cleanable.clean();
    }
}

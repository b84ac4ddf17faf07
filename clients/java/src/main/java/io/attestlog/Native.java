package io.attestlog;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;

/** The native library. {@code crates/binding} defines the layout of requests and responses. */
final class Native {
    static {
        loadLibrary();
    }

    private Native() {}

    static native byte[] callFunction(byte[] request);

    static native byte[] openSession(byte[] settings);

    static native byte[] callMethod(long handle, byte[] request);

    static native void startCall(long handle, long callId, byte[] request);

    static native void cancelCall(long handle, long callId);

    static native byte[] awaitCompletions(long handle);

    static native void releaseSession(long handle);

    /** The loader needs a file, so the library is copied to one that only this user can access. */
    private static void loadLibrary() {
        // In parts, since a shading build also rewrites the strings that name a package.
        String packageName = String.join(".", "io", "attestlog");
        if (!Native.class.getPackageName().equals(packageName)) {
            throw new UnsatisfiedLinkError("the package " + packageName + " is relocated to " + Native.class.getPackageName()
                    + ", but its native library binds the original name; exclude it from the relocation");
        }
        String architecture = System.getProperty("os.arch").replace("amd64", "x86_64");
        String platform = System.getProperty("os.name").toLowerCase(Locale.ROOT) + "-" + architecture;
        try (InputStream library = Native.class.getResourceAsStream("/native/" + platform + "/libattestlog_java.so")) {
            if (library == null) {
                throw new UnsatisfiedLinkError("the attestlog jar has no native library for " + platform);
            }
            Path path = Files.createTempFile("libattestlog_java", ".so");
            try {
                try (OutputStream output = Files.newOutputStream(path)) {
                    library.transferTo(output);
                }
                System.load(path.toAbsolutePath().toString());
            } finally {
                Files.delete(path);
            }
        } catch (IOException error) {
            throw new UncheckedIOException("cannot copy the native library to java.io.tmpdir", error);
        }
    }
}

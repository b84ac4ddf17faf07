# A redeployed Java application leaked threads, and a relocated package gave no cause

**Found by** an independent test of the clients before cf09303.

**How it showed.** Twelve redeploys left 48 threads. A shaded jar failed with a bare `UnsatisfiedLinkError`.

**Cause.** Each copy of the native library started a runtime that never ended. Native methods are bound by the package's name.

**Fix.** The runtime ends with its last session and call. The library is linked with `nodelete`, since its threads no longer keep it mapped while others may
still run its destructors. The error for a relocated package says to exclude it.

**Cost.** Each class loader's copy of the library stays mapped.

**Test.** `clients/tests/java/JavaCases.java`, `clients/tests/test_java_cluster.py`. The latter has expected failures for the mapped copies and for relocation.

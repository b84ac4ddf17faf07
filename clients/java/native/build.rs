fn main() {
    // The JVM unloads a library with its class loader, while threads that have used it may still run its destructors.
    println!("cargo::rustc-link-arg-cdylib=-Wl,-z,nodelete");
}

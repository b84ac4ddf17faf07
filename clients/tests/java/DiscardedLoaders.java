import java.net.URL;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;

/** Uses the package in three class loaders, discards them, and prints how many copies of its library are mapped. */
class DiscardedLoaders {
    public static void main(String[] arguments) throws Exception {
        URL[] urls = {Path.of(System.getProperty("java.class.path")).toUri().toURL()};
        for (int index = 0; index < 3; index++) {
            try (var loader = new URLClassLoader(urls, ClassLoader.getPlatformClassLoader())) {
                loader.loadClass("io.attestlog.Operation").getMethod("generateId").invoke(null);
            }
        }
        for (int attempt = 0; attempt < 20 && countMappedLibraries() > 1; attempt++) {
            System.gc();
            Thread.sleep(100);
        }
        System.out.println(countMappedLibraries());
    }

    static long countMappedLibraries() throws Exception {
        return Files.readAllLines(Path.of("/proc/self/maps")).stream()
                .filter(line -> line.contains("libattestlog_java"))
                .map(line -> line.substring(line.indexOf('/')))
                .distinct()
                .count();
    }
}

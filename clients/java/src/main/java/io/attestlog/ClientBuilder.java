package io.attestlog;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executor;

/** The settings of a {@link Client}. It needs at least one gateway or node. */
public final class ClientBuilder {
    private final Genesis genesis;
    private List<String> gatewayUrls = List.of();
    private String gatewayToken = "";
    private List<String> nodeUrls = List.of();
    private String nodeToken = "";
    private Signer signer;
    private String keyNamespace = "default";
    private List<String> allowedCurrencies = List.of();
    private Duration timeout = Duration.ofSeconds(30);
    private long verifiedHeight;
    private String caFile;
    private Executor executor = BatchingExecutor.DEFAULT_EXECUTOR;

    ClientBuilder(Genesis genesis) {
        this.genesis = Objects.requireNonNull(genesis, "genesis");
    }

    /** Gateways take submissions and reads. */
    public ClientBuilder gateways(List<String> urls, String token) {
        gatewayUrls = List.copyOf(urls);
        gatewayToken = Objects.requireNonNull(token, "token");
        return this;
    }

    /**
     * Nodes take reads, and recover outcomes whose reply was lost. {@code token} must not have the {@code submit} scope:
     * a faulty node could use it to have a gateway sign any transfer.
     */
    public ClientBuilder nodes(List<String> urls, String token) {
        nodeUrls = List.copyOf(urls);
        nodeToken = Objects.requireNonNull(token, "token");
        return this;
    }

    /** Without a signer, the gateway signs. */
    public ClientBuilder signer(Signer signer) {
        this.signer = signer;
        return this;
    }

    /** The namespace of idempotency keys, which must be that of the gateways' token. */
    public ClientBuilder keyNamespace(String namespace) {
        keyNamespace = Objects.requireNonNull(namespace, "namespace");
        return this;
    }

    /** The codes outside ISO 4217 that a new account may have. */
    public ClientBuilder allowedCurrencies(List<String> codes) {
        allowedCurrencies = List.copyOf(codes);
        return this;
    }

    /** The duration of a whole call, retries included. The default is 30 s. */
    public ClientBuilder timeout(Duration timeout) {
        this.timeout = Client.checkTimeout(timeout);
        return this;
    }

    /** The {@link Client#verifiedHeight} of an earlier client. */
    public ClientBuilder verifiedHeight(long height) {
        verifiedHeight = Client.checkHeight(height);
        return this;
    }

    /** A PEM file with the certificate authorities to trust instead of the operating system's. */
    public ClientBuilder caFile(Path path) {
        caFile = path.toString();
        return this;
    }

    /** Completes the futures. The default has up to 64 daemon threads, which start as continuations block. */
    public ClientBuilder executor(Executor executor) {
        this.executor = Objects.requireNonNull(executor, "executor");
        return this;
    }

    /** Waits up to 1 s for the gateways to tell the cluster's time, which the ids of this process have from then on. */
    public Client build() {
        RequestWriter settings = genesis.createSettings().writeBoolean(true).writeLong(verifiedHeight);
        settings.writeList(gatewayUrls, RequestWriter::writeText).writeText(gatewayToken);
        settings.writeList(nodeUrls, RequestWriter::writeText).writeText(nodeToken);
        settings.writeNullable(signer, Signer::writeSigner).writeText(keyNamespace);
        settings.writeList(allowedCurrencies, RequestWriter::writeText);
        settings.writeNullable(caFile, RequestWriter::writeText);
        settings.writeBoolean(false); // No certificates apart from the file's
        Client client = new Client(new Dispatcher(new Session(settings), executor), timeout, null);
        try {
            client.dispatcher.runCall(new Dispatcher.Call<>(client.createRequest("synchronize_clock"), reader -> null));
        } catch (InterruptedException interruption) {
            // The first submission asks again.
            Thread.currentThread().interrupt();
        }
        return client;
    }
}

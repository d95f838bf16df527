package com.example.kestrel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests of a feed's status, with a clock that the test sets. */
@Timeout(60)
final class FeedTest {
    private static void send(SocketChannel to, String kind, String home, long madeMillis) throws IOException {
        Map<String, Object> item = Map.of("kind", kind, "home", home, "position", home, "changes", new int[0],
                "behind", 0, "unreachable", new int[0], "made_ms", madeMillis, "age_ms", 0);
        to.write(UTF_8.encode(Json.GSON.toJson(Map.of("id", 1, "item", item)) + "\n"));
    }

    @Test
    void statusRunsOutAndOneThatComesLateRenewsNothing(@TempDir Path folder) throws Exception {
        Path socket = folder.resolve("sock");
        var micros = new AtomicLong(100_000_000);
        try (var listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            listener.bind(UnixDomainSocketAddress.of(socket));
            var opening = CompletableFuture.supplyAsync(() -> new Feed(socket, "", null, micros::get).open(false));
            try (SocketChannel sidecar = listener.accept()) {
                Map<String, Object> hello = Map.of("event", "hello", "protocol", 1, "timeout_ms", 40_000);
                sidecar.write(UTF_8.encode(Json.GSON.toJson(hello) + "\n"));
                send(sidecar, "status", "", 1);
                Iterator<FeedBatch> batches = opening.get().iterator();
                assertEquals(0, batches.next().behind());
                micros.addAndGet(4_000_000);
                assertEquals(1, batches.next().behind());
                send(sidecar, "status", "", 500);
                send(sidecar, "progress", "home", 0);
                assertEquals("home", batches.next().home());
                send(sidecar, "status", "", 3900);
                assertEquals(0, batches.next().behind());
                opening.get().close();
            }
        }
    }
}

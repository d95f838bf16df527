package com.example.kestrel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.example.kestrel.Event.Kind;
import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.io.BufferedReader;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.logging.Logger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.io.TempDir;

/** Each thread of the library outlives a failure, or ends every belief, says so, and opens the session again. */
@Timeout(120)
final class FailureTest {
    private static final Logger LOG = Logger.getLogger("com.example.kestrel");

    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final Set<String> throwing = ConcurrentHashMap.newKeySet();
    private BlockingQueue<Event> events;
    private BlockingQueue<Lease> worked;
    private ServerSocketChannel listener;
    private SocketChannel connection;
    private BufferedReader requests;
    private Session session;
    private volatile Executor executor = threads;

    @AfterEach
    void stop() throws IOException {
        listener.close();
        connection.close();
        try {
            session.close();
        } catch (KestrelException e) {
            assertEquals(Reason.UNKNOWN, e.reason());
        }
        throwing.clear();
        LOG.setFilter(null);
    }

    /** Python's tests run the same. */
    @Test
    @EnabledIfEnvironmentVariable(named = "KESTREL_SCENARIOS", matches = ".+")
    void theScenarios(@TempDir Path folder) throws Exception {
        String table = Files.readString(Path.of(System.getenv("KESTREL_SCENARIOS")));
        for (JsonObject scenario : Json.GSON.fromJson(table, JsonObject[].class)) {
            try {
                play(Files.createTempDirectory(folder, ""), scenario);
            } catch (Exception | AssertionError e) {
                throw new AssertionError(scenario.get("name").getAsString(), e);
            }
            stop();
        }
    }

    private void play(Path folder, JsonObject scenario) throws Exception {
        if (scenario.has("throws")) {
            throwing.addAll(List.of(Json.GSON.fromJson(scenario.get("throws"), String[].class)));
        }
        open(folder);
        if (scenario.has("ends")) {
            Lease old = grant();
            Future<Long> write = old.putAsync(new byte[0]);
            send(scenario.get("ends").toString());
            assertEquals(Reason.UNKNOWN, ScriptedTest.failureOf(write));
            assertFalse(old.held());
            assertEquals(new Event(Kind.LOST, old), events.take());
            if (scenario.has("reopening")) {
                accept();
                for (var message : scenario.getAsJsonArray("reopening")) {
                    send(message.toString());
                }
            }
            answerOpen();
        }
        Lease lease = grant();
        lease.putAsync(new byte[0]).thenRun(() -> reach("callback"));
        send("{'id': " + expect("put").get("id") + ", 'result': 1}");
        assertTrue(lease.held());
        send("{'event': 'recalled', 'key': 'home/a', 'fence': 7}");
        expect("finished");
        assertEquals(new Event(Kind.RECALLED, lease), events.take());
    }

    @Test
    void theThreadsOutliveAnInterrupt(@TempDir Path folder) throws Exception {
        Set<Thread> earlier = Thread.getAllStackTraces().keySet();
        open(folder);
        Lease old = grant();
        Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> !earlier.contains(thread) && thread.getName().startsWith("kestrel-"))
                .forEach(Thread::interrupt);
        assertEquals(new Event(Kind.LOST, old), events.take());
        answerOpen();
        assertTrue(grant().held());
        expect("alive");
    }

    @Test
    void aCallEndsInTimeAndItsGrantIsUndoneByThisSidecarOrTheNext(@TempDir Path folder) throws Exception {
        open(folder);
        var timeout = AcquireOption.within(Duration.ofMillis(1));
        Future<Lease> acquire = threads.submit(() -> session.acquire("home/a", timeout));
        var id = expect("acquire").get("id");
        send("{'event': 'asking', 'call': " + id + ", 'receipt': 'kept'}");
        assertEquals(Reason.UNKNOWN, ScriptedTest.failureOf(acquire));
        assertEquals(id, expect("withdraw").get("id"));
        connection.shutdownOutput();
        assertEquals("kept", answerOpen().get("unanswered").getAsString());
    }

    @Test
    void aCancelThatOutlastsItsCallIsLeftToTheNextSidecar(@TempDir Path folder) throws Exception {
        open(folder);
        send("{'event': 'undoing', 'receipt': 'kept'}");
        send("{'event': 'undoing', 'receipt': 'forgotten'}");
        send("{'event': 'undone', 'receipt': 'forgotten'}");
        connection.shutdownOutput();
        assertEquals("[\"kept\"]", answerOpen().get("unanswered").toString());
    }

    @Test
    void aValueMayComeAheadOfItsGrant(@TempDir Path folder) throws Exception {
        open(folder);
        send("{'event': 'value', 'key': 'home/a', 'fence': 7, 'value': 'NDI='}");
        assertEquals("42", new String(grant("null").value(), UTF_8));
    }

    @Test
    void workThatAnExecutorHasNoThreadForHoldsUpNoRecall(@TempDir Path folder) throws Exception {
        var queued = new LinkedBlockingQueue<Runnable>();
        executor = task -> {
            executor = queued::add;
            task.run();
        };
        open(folder);
        send("{'event': 'deadline', 'until_us': " + Long.MAX_VALUE + "}");
        send("{'event': 'granted', 'leases': [{'key': 'home/a', 'fence': 7, 'bundle': '', 'value': ''}]}");
        Runnable late = queued.take();
        send("{'event': 'recalled', 'key': 'home/a', 'fence': 7}");
        expect("finished");
        late.run();
        assertTrue(worked.isEmpty());
    }

    /** Throws as Kotlin's code can. Work and its thread do so only once. */
    @SuppressWarnings("unchecked")
    private <E extends Throwable> boolean reach(String place) throws E {
        if (Set.of("work", "thread").contains(place) ? throwing.remove(place) : throwing.contains(place)) {
            throw (E) (place.equals("thread") ? new OutOfMemoryError("planted") : new Throwable("planted"));
        }
        return false;
    }

    private void open(Path folder) throws Exception {
        Path socket = folder.resolve("s");
        listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(socket));
        LOG.setFilter(entry -> reach("log"));
        var told = new LinkedBlockingQueue<Event>();
        events = told;
        worked = new LinkedBlockingQueue<>();
        Controller controller = new Controller("tested").onEvent(event -> {
            told.add(event);
            reach("notify");
        }).work(lease -> {
            reach("work");
            worked.add(lease);
        }, task -> {
            reach("thread");
            executor.execute(task);
        });
        var opening = CompletableFuture.supplyAsync(() -> new Client(socket).open(controller), threads);
        answerOpen();
        session = opening.get();
    }

    private void accept() throws IOException {
        connection = listener.accept();
        requests = new BufferedReader(Channels.newReader(connection, UTF_8));
    }

    private JsonObject answerOpen() throws IOException {
        accept();
        send("{'protocol': 1, 'revision': 1, 'timeout_ms': 40000}");
        JsonObject opening = expect("open");
        send("{'id': 1, 'result': {'site': 'here'}}");
        return opening;
    }

    private Lease grant() throws Exception {
        return grant("''");
    }

    /** Returns a lease once its work has run. */
    private Lease grant(String value) throws Exception {
        send("{'event': 'deadline', 'until_us': " + Long.MAX_VALUE + "}");
        send("{'event': 'granted', 'leases': [{'key': 'home/a', 'fence': 7, 'bundle': '', 'value': " + value + "}]}");
        Lease lease = worked.take();
        assertEquals(new Event(Kind.GRANTED, lease), events.take());
        return lease;
    }

    private void send(String message) throws IOException {
        connection.write(UTF_8.encode(message.replace('\'', '"') + "\n"));
    }

    private JsonObject expect(String call) {
        return requests.lines().map(line -> JsonParser.parseString(line).getAsJsonObject())
                .filter(request -> Objects.equals(request.get("call").getAsString(), call)).findFirst().orElseThrow();
    }
}

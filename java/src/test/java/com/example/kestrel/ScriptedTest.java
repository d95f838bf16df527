package com.example.kestrel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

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
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Tests against a scripted sidecar, which can fall silent at any point. */
@Timeout(60)
final class ScriptedTest {
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private ServerSocketChannel listener;
    private SocketChannel connection;
    private BufferedReader requests;
    private Client client;
    private Session session;
    private Lease first;
    private Lease second;

    @BeforeEach
    void grantAPair(@TempDir Path folder) throws Exception {
        Path socket = folder.resolve("sock");
        listener = ServerSocketChannel.open(StandardProtocolFamily.UNIX).bind(UnixDomainSocketAddress.of(socket));
        client = new Client(socket);
        Future<Session> opening = threads.submit(() -> client.open(new Controller("scripted").onEvent(events::add)));
        accept();
        send("{'id': %d, 'result': {'site': 'here'}}", expect("open"));
        session = opening.get();
        send("{'event': 'deadline', 'until_us': %d}", Long.MAX_VALUE);
        String grant = "'fence': 7, 'value': '', 'version': 0, 'bundle': 'pair', 'pushed': true, 'doubt': false";
        send("{'event': 'granted', 'leases': [{'key': 'home/a', %s}, {'key': 'home/b', %s}]}", grant, grant);
        first = events.take().lease();
        second = events.take().lease();
    }

    @AfterEach
    void hangUp() throws IOException {
        listener.close();
        connection.close();
        ControllerTest.assertFails(Reason.UNKNOWN, session::close);
        threads.shutdown();
    }

    private void accept() throws IOException {
        connection = listener.accept();
        requests = new BufferedReader(Channels.newReader(connection, UTF_8));
        send("{'event': 'hello', 'protocol': 1, 'timeout_ms': 40000}");
    }

    private void send(String format, Object... args) throws IOException {
        connection.write(UTF_8.encode(format.formatted(args).replace('\'', '"') + "\n"));
    }

    private long expect(String call) throws IOException {
        while (true) {
            JsonObject request = JsonParser.parseString(requests.readLine()).getAsJsonObject();
            if (request.get("call").getAsString().equals(call)) {
                return request.has("id") ? request.get("id").getAsLong() : 0;
            }
        }
    }

    static Reason failureOf(Future<?> call) {
        return ((KestrelException) assertThrows(ExecutionException.class, call::get).getCause()).reason();
    }

    @Test
    void beliefEndsByTheProgramsOwnClock() throws Exception {
        long until = Clock.SYSTEM.micros() + 200_000;
        send("{'event': 'deadline', 'until_us': %d}", until);
        send("{'event': 'lost', 'key': 'home/b', 'fence': 7}");
        while (!second.ended() || Clock.SYSTEM.micros() < until) {
            Thread.onSpinWait();
        }
        assertFalse(first.held());
        send("{'event': 'deadline', 'until_us': %d}", Long.MAX_VALUE);
        while (events.take().kind() != Event.Kind.RESUMED) {
            assertFalse(first.ended());
        }
        assertTrue(first.held());
    }

    @Test
    void aSleeperWakesAtTheDeadline() throws Exception {
        send("{'event': 'deadline', 'until_us': %d}", Clock.SYSTEM.micros() + 100_000);
        assertFalse(first.sleep(Duration.ofDays(1)));
    }

    @Test
    void aDoubtSparesTheOtherLeases() throws Exception {
        send("{'event': 'from-a-later-release'}");
        send("{'event': 'doubt', 'key': 'home/a', 'fence': 7}");
        assertEquals(new Event(Event.Kind.DOUBT, first), events.take());
        assertFalse(first.held());
        assertTrue(second.held());
    }

    @Test
    void aBundleIsNotBelievedWhileItsHandoffIsUnanswered() throws Exception {
        Future<?> handoff = threads.submit(() -> first.handoff("other"));
        long id = expect("handoff");
        assertFalse(first.held() || second.held());
        send("{'id': %d, 'error': 'refused', 'message': 'no such controller'}", id);
        assertEquals(Reason.REFUSED, failureOf(handoff));
        assertTrue(first.held() && second.held());
    }

    @Test
    void aLeaseIsNotBelievedWhileItsReleaseOrDeleteIsUnanswered() throws Exception {
        threads.submit(first::release);
        expect("release");
        assertFalse(first.held());
        assertTrue(second.held());
        threads.submit(second::delete);
        expect("write");
        assertFalse(second.held());
    }

    /** Grants a call its lease once the program's deadline has passed. */
    private long answerAfterAPause(String call, long fence) throws IOException {
        long id = expect(call);
        String grant = "{'key': 'home/c', 'fence': %d, 'value': '', 'bundle': '', 'pushed': false}".formatted(fence);
        send("{'event': 'deadline', 'until_us': 1}");
        send("{'event': 'granted', 'leases': [%s]}", grant);
        send("{'id': %d, 'result': [%s]}", id, grant);
        return id;
    }

    private List<String> toldOf(String key) throws Exception {
        send("{'event': 'lost', 'key': 'home/a', 'fence': 7}");
        List<String> told = new ArrayList<>();
        for (Event event = events.take(); event.kind() != Event.Kind.LOST || event.lease() != first; ) {
            if (event.lease().key().equals(key)) {
                told.add(event.kind() + " " + event.lease().fence());
            }
            event = events.take();
        }
        return told;
    }

    @Test
    void anAcquireFailsIfItsLeaseWasLostInAPause() throws Exception {
        Future<Lease> acquiring = threads.submit(() -> session.tryAcquire("home/c"));
        long id = answerAfterAPause("acquire", 8);
        send("{'event': 'lost', 'key': 'home/c', 'fence': 8}");
        send("{'event': 'deadline', 'until_us': %d}", Long.MAX_VALUE);
        assertEquals(Reason.UNKNOWN, failureOf(acquiring));
        assertEquals(id, expect("cancel"));
        assertEquals(List.of(), toldOf("home/c"));
    }

    @Test
    void aRequestWithoutALimitAsksAgainAndReturnsOnceItHolds() throws Exception {
        Future<Long> held = threads.submit(() -> {
            Lease lease = session.request("home/c");
            return lease.held() ? lease.fence() : 0;
        });
        answerAfterAPause("request", 8);
        send("{'event': 'lost', 'key': 'home/c', 'fence': 8}");
        send("{'event': 'deadline', 'until_us': 0}");
        answerAfterAPause("request", 9);
        send("{'event': 'deadline', 'until_us': %d}", Long.MAX_VALUE);
        assertEquals(9, held.get());
        assertEquals(List.of("GRANTED 9"), toldOf("home/c"));
    }

    @Test
    void anInterruptEndsTheWaitForALeaseInDoubtAndShowsNothing() throws Exception {
        var caller = new LinkedBlockingQueue<Thread>();
        Future<Lease> acquiring = threads.submit(() -> {
            caller.add(Thread.currentThread());
            return session.acquire("home/c");
        });
        answerAfterAPause("acquire", 8);
        caller.take().interrupt();
        expect("cancel");
        send("{'event': 'deadline', 'until_us': 0}");
        assertEquals(Reason.UNKNOWN, failureOf(acquiring));
        send("{'event': 'recalled', 'key': 'home/c', 'fence': 8}");
        expect("finished");
        send("{'event': 'released', 'key': 'home/c', 'fence': 8}");
        assertEquals(List.of(), toldOf("home/c"));
    }

    @Test
    void aWriteIsUnknownIfTheSidecarDiesInMidLine() throws Exception {
        Future<Long> write = first.putAsync(new byte[0]);
        connection.write(UTF_8.encode("{\"id\": " + expect("put") + ", \"result\": 1"));
        connection.close();
        assertEquals(Reason.UNKNOWN, failureOf(write));
        assertTrue(second.ended());
    }

    @Test
    void aStageThatWouldBlockTheReaderIsRefused() throws Exception {
        var nested = first.putAsync(new byte[0]).thenApply(version -> first.put(new byte[0]));
        send("{'id': %d, 'result': 1}", expect("put"));
        assertEquals(Reason.INVALID, failureOf(nested));
    }

    @Test
    void aSearchThatWasHeldUpIsMadeAgain() throws Exception {
        SocketChannel sessions = connection;
        Future<Answer> search = threads.submit(() -> client.search(new Query("")));
        for (long until : new long[] {1, Long.MAX_VALUE}) {
            accept();
            send("{'id': %d, 'result': {'hosts': [{'id': 'h%d'}], 'until_us': %d}}", expect("search"), until, until);
            connection.close();
        }
        connection = sessions;
        assertEquals("h" + Long.MAX_VALUE, search.get().hosts().get(0).id());
    }

    @Test
    void aScanThatWasHeldUpIsIncomplete() throws Exception {
        long later = Clock.SYSTEM.micros() + 100_000_000;
        assertScan(later, later, 1, List.of());
        assertScan(1, later, 0, List.of("*"));
        assertScan(later, 1, 1, List.of("*"));
    }

    private void assertScan(long hostUntil, long flagsUntil, int visits, List<String> missing) throws Exception {
        SocketChannel sessions = connection;
        List<Answer.Host> visited = new ArrayList<>();
        Future<Answer> scan = threads.submit(() -> client.scan(new Query(""), visited::add));
        accept();
        long id = expect("scan");
        send("{'id': %d, 'item': {'id': 'host', 'age_ms': 100000, 'until_us': %d}}", id, hostUntil);
        send("{'id': %d, 'result': {'missing': [], 'until_us': %d}}", id, flagsUntil);
        connection.close();
        connection = sessions;
        assertEquals(missing, scan.get().missing());
        assertEquals(!missing.isEmpty(), scan.get().incomplete());
        assertEquals(visits, visited.size());
        visited.forEach(host -> assertTrue(host.ageMs() >= 0 && host.ageMs() < 60_000));
    }
}

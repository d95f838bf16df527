package com.example.kestrel;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertSame;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import com.example.kestrel.KestrelException.Reason;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInfo;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfEnvironmentVariable;
import org.junit.jupiter.api.function.Executable;
import org.junit.jupiter.api.io.TempDir;

/** Tests against a real sidecar, which KESTREL_BINARY runs for the node at KESTREL_ADDR. */
@EnabledIfEnvironmentVariable(named = "KESTREL_BINARY", matches = ".+")
@Timeout(60)
final class ControllerTest {
    private static final byte[] VALUE = {-1, 0};

    private final List<Session> sessions = new ArrayList<>();
    private Path socket;
    private Process sidecar;
    private Client client;
    private String name;
    private String key;

    @BeforeEach
    void start(@TempDir Path folder, TestInfo test) throws IOException {
        socket = folder.resolve("sock");
        client = new Client(socket);
        name = test.getTestMethod().orElseThrow().getName();
        key = System.getenv("KESTREL_HOME") + "/" + name;
        startSidecar();
    }

    @AfterEach
    void stop() throws InterruptedException {
        try {
            sessions.forEach(Session::close);
        } finally {
            sidecar.destroyForcibly().waitFor();
        }
    }

    private void startSidecar() throws IOException {
        sidecar = new ProcessBuilder(System.getenv("KESTREL_BINARY"), "sidecar", "--socket", socket.toString()).start();
        assertTrue(sidecar.inputReader().readLine().startsWith("serving"));
    }

    private Controller controller(String role) {
        return new Controller(name + role).pool(name).ttl(Duration.ofSeconds(10));
    }

    private Session open(Controller controller) {
        Session session = client.open(controller);
        sessions.add(session);
        return session;
    }

    static void assertFails(Reason reason, Executable call) {
        assertEquals(reason, assertThrows(KestrelException.class, call).reason());
    }

    private static void eventually(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }

    @Test
    void recordsExpire() throws InterruptedException {
        var changes = client.watch(key);
        Session session = open(controller("a"));
        Expiry hour = Expiry.unowned(Duration.ofHours(1));
        var pair = session.createBundle("pair", Map.of(key, VALUE, key + "/mate", VALUE), AcquireOption.expiring(hour));
        assertEquals(hour, client.get(key + "/mate").expiry());
        session.write(Mutation.put(pair.get(1), VALUE).expires(Expiry.NEVER));
        assertEquals(Expiry.NEVER, client.get(key + "/mate").expiry());
        Lease lease = pair.get(0);
        assertFails(Reason.INVALID, () -> lease.put(VALUE, Expiry.unwritten(Duration.ofDays(4000))));
        lease.put(VALUE, Expiry.unwritten(Duration.ofMillis(500)));
        try (changes) {
            Change deleted = changes.filter(change -> change.kind() == Change.Kind.DELETE).findFirst().orElseThrow();
            assertEquals(List.of(key, Change.Idle.UNWRITTEN), List.of(deleted.entry().key(), deleted.expired()));
        }
        eventually(() -> !lease.held());
    }

    @Test
    void aliasesAndNumbersFollowTheirRecord() {
        Numbers pool = new Numbers(key + "/ip/", 7, 7);
        String mate = key + "/mate";
        Aliases wanted = Aliases.adding(key + "/guti").andTaking(pool);
        Session session = open(controller("a"));
        var values = Map.of(key, VALUE, mate, VALUE);
        var pair = session.createBundle("pair", values, AcquireOption.aliased(Map.of(mate, wanted)));
        assertEquals(7, pool.among(pair.get(1).aliases()).orElseThrow());
        assertEquals(mate, client.resolve(pool.alias(7)).key());
        assertTrue(client.get(key + "/guti").isAlias());
        assertFails(Reason.NO_NUMBER, () -> pair.get(0).put(VALUE, Aliases.taking(pool)));
        assertFails(Reason.ALIAS_TAKEN, () -> session.create(key + "/rival", VALUE, AcquireOption.aliased(wanted)));
        assertEquals(2, pair.get(1).put(VALUE, Aliases.removing(key + "/guti")));
        assertEquals(List.of(pool.alias(7)), pair.get(1).aliases());
        assertFails(Reason.NOT_FOUND, () -> client.resolve(key + "/guti"));
        Mutation taking = Mutation.put(pair.get(0), VALUE).aliasing(Aliases.adding(key + "/guti"));
        assertEquals(3, session.write(taking, Mutation.delete(pair.get(1)))[1]);
        assertEquals(List.of(key + "/guti"), pair.get(0).aliases());
        client.put(key, VALUE, pair.get(0).fence(), null, Aliases.adding(pool.alias(7)));
        assertEquals(List.of(key + "/guti", pool.alias(7)), client.resolve(key + "/guti").aliases());
    }

    @Test
    void writesReadsAndWatches() {
        var changes = client.watch(key);
        Lease lease = open(controller("a")).create(key, VALUE);
        assertTrue(lease.held());
        var writes = LongStream.range(1, 301).mapToObj(n -> lease.putAsync(("" + n).getBytes(UTF_8), n)).toList();
        assertEquals(LongStream.range(2, 302).boxed().toList(), writes.stream().map(CompletableFuture::join).toList());
        assertEquals("300", new String(lease.value(), UTF_8));
        assertFails(Reason.VERSION_MISMATCH, () -> lease.put(VALUE, 1));
        assertFails(Reason.HELD, () -> open(controller("b")).tryAcquire(key));
        assertEquals(302, client.put(key, VALUE, lease.fence()));
        assertEquals(List.of(302L), client.list(key).map(Entry::version).toList());
        lease.release();
        lease.release();
        assertTrue(lease.ended());
        assertFails(Reason.FENCED, () -> lease.put(VALUE));
        assertFails(Reason.FENCED, () -> client.delete(key, lease.fence()));
        try (changes) {
            Change first = changes.filter(change -> change.kind() == Change.Kind.PUT).findFirst().orElseThrow();
            assertArrayEquals(VALUE, first.entry().value());
        }
        assertEquals(3, client.locate(key).voters().size());
    }

    @Test
    void aFeedResumesFromItsCursor() {
        Lease lease = open(controller("a")).create(key, VALUE);
        var cursor = new HashMap<String, String>();
        try (var feed = client.feed(key, cursor)) {
            FeedBatch synced = feed.filter(batch -> batch.kind() == FeedBatch.Kind.SYNCED).findFirst().orElseThrow();
            assertArrayEquals(VALUE, synced.changes().get(0).entry().value());
            synced.advance(cursor);
        }
        lease.put(VALUE);
        try (var feed = client.feed(key, cursor)) {
            FeedBatch next = feed.filter(batch -> !batch.changes().isEmpty()).findFirst().orElseThrow();
            assertEquals(FeedBatch.Kind.CHANGES, next.kind());
            assertEquals(2, next.changes().get(0).entry().version());
        }
    }

    @Test
    void aBatchIsAllOrNone() {
        Session session = open(controller("a"));
        List<Lease> pair = session.createBundle("pair", Map.of(key, VALUE, key + "é😀", VALUE));
        Mutation put = Mutation.put(pair.get(0), new byte[0]);
        Mutation delete = Mutation.delete(pair.get(1));
        assertFails(Reason.VERSION_MISMATCH, () -> session.write(put.ifVersion(9), delete));
        assertTrue(pair.get(1).held());
        assertEquals(2, session.write(put, delete)[0]);
        assertEquals(0, pair.get(0).value().length);
        assertEquals(List.of(pair.get(0)), session.leases());
        assertFails(Reason.NOT_FOUND, () -> session.tryAcquire(key + "é😀", AcquireOption.ifExists()));
    }

    @Test
    void aRequestWaitsForTheOwnersWork() {
        open(controller("a").work(lease -> {
            lease.sleep(Duration.ofDays(1));
            lease.put(VALUE);
        })).createBundle("pair", Map.of(key, new byte[0], key + "2", new byte[0]));
        Lease lease = open(controller("b")).request(key);
        assertArrayEquals(VALUE, lease.value());
        assertArrayEquals(VALUE, lease.mates().get(0).value());
    }

    @Test
    void workRunsAgainAfterARefusedHandoffAndThenAtTheSuccessor() throws InterruptedException {
        var runs = new LinkedBlockingQueue<Lease>();
        Lease lease = open(controller("a").work(runs::add)).create(key, VALUE);
        assertSame(lease, runs.take());
        assertThrows(KestrelException.class, () -> lease.handoff("nobody"));
        assertSame(lease, runs.take());
        String successor = name + "b@" + open(controller("b").work(runs::add)).site();
        lease.prepareHandoff(successor);
        lease.handoff(successor);
        assertTrue(lease.ended());
        assertTrue(runs.take().pushed());
    }

    @Test
    void workThatThrowsRunsAgain() throws InterruptedException {
        Lease lease = open(controller("a").work(own -> own.put(VALUE, own.put(VALUE) == 1 ? 9 : 2))).tryAcquire(key);
        eventually(() -> lease.version() == 3);
    }

    @Test
    void aDrainGivesTheRecordsToAStandby() throws InterruptedException {
        var inherited = new LinkedBlockingQueue<Lease>();
        Session owner = open(controller("a"));
        owner.create(key, VALUE);
        open(controller("b").capacity(100).work(inherited::add)).awaitStandby();
        owner.drain();
        assertArrayEquals(VALUE, inherited.take().value());
    }

    @Test
    void aSessionOutlivesItsSidecarAndTakesItsRecordBack() throws Exception {
        Session session = open(controller("a").ttl(Duration.ofSeconds(3)).capacity(100).failback());
        Lease lease = session.create(key, VALUE);
        sidecar.destroyForcibly().waitFor();
        eventually(lease::ended);
        assertFails(Reason.REFUSED, () -> session.tryAcquire(key));
        assertFails(Reason.REFUSED, () -> client.put(key, VALUE, lease.fence()));
        startSidecar();
        eventually(() -> session.leases().stream().anyMatch(Lease::held));
    }

    @Test
    void anInterruptWithdrawsAnAcquireAndSparesTheSession() throws InterruptedException {
        open(controller("a")).tryAcquire(key);
        Session waiter = open(controller("b"));
        Lease other = waiter.tryAcquire(key + "2");
        var version = new CompletableFuture<Long>();
        var thread = new Thread(() -> {
            assertThrows(KestrelException.class, () -> waiter.acquire(key));
            assertTrue(Thread.currentThread().isInterrupted());
            version.complete(other.put(VALUE));
        });
        thread.setUncaughtExceptionHandler((failed, error) -> version.completeExceptionally(error));
        thread.start();
        eventually(() -> !client.get(key).queue().isEmpty());
        thread.interrupt();
        assertEquals(1, version.join());
        eventually(() -> client.get(key).queue().isEmpty());
        assertThrows(KestrelException.class, () -> waiter.acquire(key, AcquireOption.within(Duration.ofMillis(100))));
    }

    @Test
    void badInputCostsNoLease() {
        Session session = open(controller("a"));
        Lease lease = session.tryAcquire(key);
        assertFails(Reason.INVALID, () -> lease.put(new byte[(1 << 20) + 1]));
        assertFails(Reason.INVALID, () -> lease.put(new byte[20 << 20]));
        assertFails(Reason.INVALID, () -> lease.put(VALUE, -1));
        assertFails(Reason.INVALID, () -> session.tryAcquire(key + "\ud800"));
        assertFails(Reason.INVALID, () -> session.tryAcquire(null));
        assertFails(Reason.EXISTS, () -> session.create(key, VALUE));
        assertFails(Reason.INVALID, () -> client.open(new Controller("a@b")));
        assertFails(Reason.INVALID, () -> client.search(new Query("cpu <")));
        assertFails(Reason.INVALID, () -> client.report(new Report("host", Map.of("cpu", Double.NaN))));
        assertEquals(1, lease.put(new byte[1 << 20]));
        assertFalse(lease.ended());
    }

    @Test
    void search() throws InterruptedException {
        Query query = new Query("beans < 3").orderBy("beans").descending();
        eventually(() -> {
            client.report(new Report("java-idle", Map.of("beans", 1.0)), new Report("java-busy", Map.of("beans", 2.0)),
                    new Report("java-full", Map.of("beans", 3.0)));
            List<String> found = client.search(query).hosts().stream().map(Answer.Host::id).toList();
            return found.equals(List.of("java-busy", "java-idle"));
        });
        assertEquals(List.of(new Answer.Total("", 3, Map.of("beans", 6.0))),
                client.search(new Query("beans > 0").sum("beans")).totals());
        assertEquals(2, client.search(new Query("beans > 0").maxPer("site", 2)).hosts().size());
    }

    @Test
    void place() throws InterruptedException {
        var labels = Map.of("reserve_in", System.getenv("KESTREL_HOME"));
        Session session = open(controller("a").pool(""));
        eventually(() -> {
            client.report(new Report("java-host", Map.of("cups_capacity", 2.0), labels, false));
            return client.search(new Query("")).hosts().stream().anyMatch(h -> h.attrs().containsKey("cups_left"));
        });
        Reservation reservation = session.place(new Query(""), Map.of("cups", 2L), VALUE);
        assertEquals("java-host", reservation.host().id());
        assertTrue(reservation.lease().held());
    }

    @Test
    void scanAndReserve() throws InterruptedException {
        var labels = Map.of("reserve_in", System.getenv("KESTREL_HOME"));
        List<Answer.Host> hosts = new ArrayList<>();
        eventually(() -> {
            client.report(new Report("java-pot", Map.of("mugs_capacity", 3.0), labels, false));
            assertEquals(List.of(), client.scan(new Query("mugs_capacity = 3"), hosts::add).hosts());
            return !hosts.isEmpty();
        });
        Answer.Host host = hosts.get(0);
        assertEquals("java-pot", host.id());
        assertFails(Reason.INVALID, () -> client.scan(new Query("").groupBy("site"), hosts::add));

        Session session = open(controller("a").pool(""));
        Lease lease = session.reserve(host, Map.of("mugs", 2L), VALUE);
        assertArrayEquals(VALUE, client.get(lease.key()).value());
        assertFails(Reason.HELD, () -> session.reserve(host, Map.of("mugs", 2L), VALUE));
        assertFails(Reason.INVALID, () -> session.reserve(host, Map.of("jugs", 1L), VALUE));
        lease.delete();
        try (Session pooled = open(controller("b"))) {
            Lease all = pooled.reserve(host, Map.of("mugs", 3L), VALUE);
            assertTrue(all.held());
            assertEquals(new Lease.Reserved("java-pot", Map.of("mugs", 3L)), all.reserved().orElseThrow());
        }
        assertFails(Reason.HELD, () -> session.reserve(host, Map.of("mugs", 1L), VALUE));
    }

    @Test
    void routing() {
        Lease lease = open(controller("a").address("10.0.0.1:80")).create(key, VALUE);
        open(controller("b").address("10.0.0.2:80"));
        assertEquals("10.0.0.1:80", client.get(key).ownerAddress());
        try (var batches = client.feedOfOwners(key, null)) {
            Change first = batches.flatMap(batch -> batch.changes().stream()).findFirst().orElseThrow();
            assertEquals(0, first.entry().value().length);
        }
        try (Router router = client.router(key)) {
            router.awaitCurrent();
            assertEquals("10.0.0.1:80", router.owner(key).address());
            lease.handoff(name + "b");
            assertEquals("10.0.0.2:80", router.reroute(key, lease.fence()).address());
            assertFails(Reason.NOT_FOUND, () -> router.owner(key + "/none"));
            assertFails(Reason.INVALID, () -> router.owner("elsewhere/key"));
        }
        assertFails(Reason.INVALID, () -> client.router("/"));
    }

    @Test
    void peers() {
        Session session = open(controller("a").capacity(7));
        session.awaitStandby();
        session.create(key, VALUE);
        assertEquals(List.of(new Peer(name + "a", session.site(), "r0", 1, 7, 7, false)), client.peers(name));
        assertFails(Reason.INVALID, () -> client.peers(""));
    }

    @Test
    void announceAndRetire() throws InterruptedException {
        String[] hosts = LongStream.range(0, 100).mapToObj(number -> "java-coming-" + number).toArray(String[]::new);
        client.announce(hosts);
        eventually(() -> client.search(new Query("")).census().silent() >= hosts.length);
        client.retire(hosts);
        eventually(() -> client.search(new Query("")).census().silent() < hosts.length);
    }
}

import static java.nio.charset.StandardCharsets.UTF_8;

import com.example.kestrel.AcquireOption;
import com.example.kestrel.Client;
import com.example.kestrel.Controller;
import com.example.kestrel.Event;
import com.example.kestrel.KestrelException;
import com.example.kestrel.Lease;
import com.example.kestrel.Session;
import com.google.gson.FieldNamingPolicy;
import com.google.gson.Gson;
import com.google.gson.GsonBuilder;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;

/** The audit's Java member of the actors' pool, behind a sidecar. member.py does the same. */
final class Member {
    private static final Gson GSON =
            new GsonBuilder().setFieldNamingPolicy(FieldNamingPolicy.UPPER_CAMEL_CASE).create();
    /** The chance that a step ends the lease, by the record's class or name. */
    private static final Map<String, Double> ENDING =
            Map.of("hot", 0.25, "wild", 0.15, "made", 0.25, "queued", 0.01, "once", 1.0, "left", 1.0, "chain-1", 0.02);

    private record Config(String dir, int incarnation, List<String> sites, int index, List<String> addrs, long pace) {}

    private final Config config = GSON.fromJson(System.getenv("KESTREL_AUDIT_ACTOR"), Config.class);
    private final String site = config.sites.get(config.index);
    private final String name = "java-" + site;
    private final String process = name + "#" + config.incarnation;
    private final FileOutputStream history;
    private final AtomicLong numbers = new AtomicLong();
    private final Random random = new Random();
    /** The leases whose grants are in the history. */
    private final Set<Lease> noted = ConcurrentHashMap.newKeySet();

    /** One line of the history. On Linux, nanoTime is the clock that the other processes use. */
    private final class Entry {
        private final Map<String, Object> fields = new HashMap<>();

        Entry(String kind, String key) {
            with("ID", numbers.incrementAndGet()).with("Process", process).with("Call", System.nanoTime());
            with("Kind", kind).with("Key", key);
        }

        Entry(String kind, Lease lease) {
            this(kind, lease.key());
            with("Fence", lease.fence());
        }

        Entry with(String field, Object value) {
            fields.put(field, value);
            return this;
        }

        Entry save() {
            try {
                history.write((GSON.toJson(fields) + "\n").getBytes(UTF_8));
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return this;
        }

        void note(long at) {
            with("Call", at).with("Return", at).save();
        }

        boolean end(KestrelException error) {
            String outcome = error == null ? "ok" : spell(error.reason()).replace("version-", "");
            with("Outcome", outcome).with("Error", error == null ? null : error.getMessage());
            with("Return", System.nanoTime()).save();
            return error == null;
        }

        boolean call(Runnable call) {
            save();
            try {
                call.run();
                return end(null);
            } catch (KestrelException e) {
                return end(e);
            }
        }
    }

    private Member() throws IOException {
        history = new FileOutputStream(config.dir + "/" + process + ".jsonl", true);
    }

    public static void main(String[] args) throws IOException {
        Thread.setDefaultUncaughtExceptionHandler((thread, crash) -> {
            crash.printStackTrace();
            Runtime.getRuntime().halt(1);
        });
        var member = new Member();
        Session session = member.open();
        new Thread(() -> member.contend(session)).start();
        member.sample(session);
    }

    private static String spell(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    private <T> T pick(List<T> from) {
        return from.get(random.nextInt(from.size()));
    }

    private boolean busy(int paces) {
        LockSupport.parkNanos(random.nextLong(2 * paces * config.pace));
        return !Files.exists(Path.of(config.dir, "quiet"));
    }

    private Session open() {
        Controller controller = new Controller(name).pool("audit").capacity(5000).failback();
        while (true) {
            try {
                return new Client(Path.of(config.addrs.get(0))).open(controller.work(this::work).onEvent(this::notice));
            } catch (KestrelException e) {
                busy(1);
            }
        }
    }

    private void notice(Event event) {
        Lease lease = event.lease();
        Entry entry = new Entry("event", lease).with("Detail", spell(event.kind())).with("Pushed", lease.pushed());
        if (event.kind() == Event.Kind.GRANTED) {
            String[] parts = new String(lease.value(), UTF_8).split(" ", 3);
            boolean intact = parts[0].isEmpty() || parts[2].equals(parts[0].repeat(Integer.parseInt(parts[1])));
            int size = 1 + lease.mates().size();
            entry.with("Value", intact ? parts[0] : "damaged").with("Version", lease.version());
            entry.with("Owner", name).with("Mates", lease.held() ? size : 0);
        }
        entry.note(System.nanoTime());
        noted.add(lease);
    }

    private void work(Lease lease) {
        String last = lease.key().split("/", 2)[1];
        String kind = last.split("-")[0];
        while (busy(2) && lease.held()) {
            if (!noted.contains(lease)) {
                continue;
            }
            if (random.nextDouble() < ENDING.getOrDefault(last, ENDING.getOrDefault(kind, 0.0))) {
                giveUp(lease, kind);
            } else {
                int writes = pick(List.of(1, 1, 1, 5));
                Stream.generate(() -> put(lease)).limit(writes).toList().forEach(CompletableFuture::join);
            }
        }
    }

    private CompletableFuture<Boolean> put(Lease lease) {
        String value = process + "." + numbers.incrementAndGet();
        Entry entry = new Entry("put", lease).with("Value", value).with("Sequence", System.nanoTime()).save();
        return lease.putAsync((value + " 1 " + value).getBytes(UTF_8)).handle((version, error) ->
                entry.with("Version", version).end(error == null ? null : (KestrelException) error.getCause()));
    }

    private void giveUp(Lease lease, String kind) {
        int choice = random.nextInt(3);
        String to = pick(config.sites);
        if (kind.equals("left") || choice == 0 && Set.of("hot", "wild", "made").contains(kind)) {
            new Entry("delete", lease).call(lease::delete);
        } else if (kind.equals("chain") || choice == 1 && !kind.equals("once")) {
            new Entry("handoff", lease).with("Owner", to).call(() -> lease.handoff(to + "@" + to));
        } else {
            new Entry("release", lease).save();
            try {
                lease.release();
            } catch (KestrelException e) {
                // The outcome stays open anyway: the library does not say whether the lease was over already.
            }
        }
    }

    private boolean acquire(Session session, String key, boolean wait) {
        var entry = new Entry("acquire", key);
        AcquireOption patience = AcquireOption.within(Duration.ofMillis(random.nextInt(1500)));
        return session.leases().stream().anyMatch(lease -> lease.key().equals(key)) || entry.call(() -> {
            Lease lease = wait ? session.acquire(key, patience) : session.tryAcquire(key);
            entry.with("Fence", lease.fence()).with("Pushed", lease.pushed());
        });
    }

    private void contend(Session session) {
        boolean founded = config.incarnation > 0;
        while (!founded && busy(1)) {
            founded = acquire(session, site + "/kept-java", false);
        }
        while (busy(4)) {
            acquire(session, pick(config.sites) + pick(List.of("/hot-0", "/hot-1", "/wild-0")), random.nextBoolean());
        }
    }

    /** Saves the last sight of each belief, and others now and then. */
    private void sample(Session session) {
        Map<Lease, Long> saved = new HashMap<>();
        Map<Lease, Long> unsaved = new HashMap<>();
        while (true) {
            long now = System.nanoTime();
            session.leases().stream().filter(Lease::held).forEach(lease -> unsaved.put(lease, now));
            Map.copyOf(unsaved).forEach((lease, seen) -> {
                if (seen != now || now - saved.getOrDefault(lease, 0L) > 250e6) {
                    new Entry("belief", lease).note(seen);
                    saved.put(lease, unsaved.remove(lease));
                }
            });
            LockSupport.parkNanos(10_000_000);
        }
    }
}

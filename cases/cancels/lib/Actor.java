import com.example.kestrel.*;
import com.google.gson.Gson;
import java.io.*;
import java.nio.file.Path;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;

/** The callers' part of actor.go, in Java behind the sidecar whose socket is the argument. */
final class Actor {
    record Order(int id, int capacity, String verb, String name, String pool, String key, String bundle, boolean queue, double timeout) {}

    static final Gson GSON = new Gson();
    static final Map<String, Session> SESSIONS = new ConcurrentHashMap<>();

    static void say(Map<String, Object> fields) {
        var line = new HashMap<>(fields);
        line.put("at", System.nanoTime() / 1e9);
        System.out.println(GSON.toJson(line));
    }

    static Lease obey(Order o, String socket) {
        if (o.verb.equals("open")) {
            var controller = new Controller(o.name).pool(o.pool).capacity(o.capacity).failback().onEvent(e -> say(Map.of(
                    "event", e.kind().name().toLowerCase(Locale.ROOT), "name", o.name, "key", e.lease().key(),
                    "fence", e.lease().fence(), "held", e.lease().held(), "pushed", e.lease().pushed())));
            SESSIONS.put(o.name, new Client(Path.of(socket)).open(controller));
            return null;
        }
        Session session = SESSIONS.get(o.name);
        if (o.verb.equals("close")) {
            session.close();
            return null;
        }
        AcquireOption within = AcquireOption.within(Duration.ofMillis(1 + (long) (o.timeout * 1000)));
        if (o.verb.equals("request")) {
            return session.request(o.key, within);
        }
        AcquireOption[] options = o.bundle.isEmpty() ? new AcquireOption[] {within} : new AcquireOption[] {within, AcquireOption.inBundle(o.bundle)};
        return o.queue ? session.acquire(o.key, options) : session.tryAcquire(o.key, options);
    }

    public static void main(String[] args) {
        new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> {
            Order o = GSON.fromJson(line.replace("\"do\":", "\"verb\":").replace("\"wait\":", "\"queue\":"), Order.class);
            new Thread(() -> {
                try {
                    Lease lease = obey(o, args[0]);
                    say(Map.of("id", o.id));
                    if (lease != null) {
                        lease.putAsync("taken".getBytes());
                    }
                } catch (KestrelException e) {
                    say(Map.of("id", o.id, "error", e.reason() + ": " + e.getMessage()));
                }
            }).start();
        });
    }
}

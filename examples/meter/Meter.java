import com.example.kestrel.Client;
import com.example.kestrel.Controller;
import com.example.kestrel.Event;
import com.example.kestrel.KestrelException;
import com.example.kestrel.Lease;
import com.example.kestrel.Session;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Locale;

/**
 * A controller that fails over. It counts up in each record that it owns, and stands by for the others'.
 *
 * <pre>
 * kestrel sidecar --addr ADDR --socket a.sock
 * KESTREL_SOCKET=a.sock java -cp kestrel-client.jar:gson.jar Meter.java r0-s0/meters/1 r0-s0/meters/2
 * </pre>
 *
 * <p>Start a second copy with no keys, beside a sidecar at another site. Then kill or pause the first.
 */
final class Meter {
    public static void main(String[] keys) throws InterruptedException {
        Controller meter = new Controller("meter").pool("meters").capacity(1000);
        Session session = new Client().open(meter.work(Meter::count).onEvent(Meter::show));
        Runtime.getRuntime().addShutdownHook(new Thread(session::close));
        for (String key : keys) {
            try {
                session.create(key, new byte[] {'0'});
            } catch (KestrelException e) {
                if (e.reason() != KestrelException.Reason.EXISTS) {
                    throw e;
                }
            }
        }
        session.awaitStandby();
        System.out.println("standing by at " + session.site());
        Thread.currentThread().join();
    }

    /** Runs for each lease, created or inherited, and goes on from the last saved value. */
    private static void count(Lease lease) throws InterruptedException {
        long total = total(lease);
        while (lease.held()) {
            total++;
            lease.put(Long.toString(total).getBytes(StandardCharsets.UTF_8));
            lease.sleep(Duration.ofMillis(100));
        }
    }

    private static long total(Lease lease) {
        return Long.parseLong(new String(lease.value(), StandardCharsets.UTF_8));
    }

    private static void show(Event event) {
        Lease lease = event.lease();
        String kind = event.kind().name().toLowerCase(Locale.ROOT);
        System.out.println(kind + " " + lease.key() + " fence " + lease.fence() + " count " + total(lease));
    }
}

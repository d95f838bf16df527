import com.example.kestrel.*;
import java.time.Duration;

/** Inherits a reservation, routes a key, and makes a record that expires. It prints what it finds. */
class Heir {
    public static void main(String[] args) throws Exception {
        Client client = new Client();
        Session session = client.open(new Controller("jheir").address("j:1").pool("fn").capacity(10)
                .work(lease -> lease.reserved().ifPresent(r -> System.out.println("inherited " + r))));
        session.awaitStandby();
        session.create("r0-s0/a/java", new byte[1], AcquireOption.expiring(Expiry.unwritten(Duration.ofMillis(2500))));
        Router router = client.router("r0-s0/a/");
        System.out.println(router.owner("r0-s0/a/java") + " " + client.get("r0-s0/a/java") + " " + client.peers("fn"));
        for (Duration time : new Duration[] {Duration.ofSeconds(-1), Duration.ofSeconds((1L << 32) + 1), Duration.ofSeconds(Long.MAX_VALUE)}) {
            try {
                session.create("r0-s0/a/bad" + time, new byte[1], AcquireOption.expiring(Expiry.unwritten(time)));
                System.out.println("ACCEPTED " + time);
            } catch (RuntimeException refusal) {
                System.out.println("refused " + refusal);
            }
        }
        System.out.println("ready");
        Thread.sleep(600_000);
    }
}

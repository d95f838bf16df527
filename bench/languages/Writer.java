import com.example.kestrel.Client;
import com.example.kestrel.Controller;
import com.example.kestrel.Session;
import java.util.Arrays;
import java.util.concurrent.Semaphore;

/** The benchmark's Java controller. See writer.go. */
final class Writer {
    public static void main(String[] args) throws InterruptedException {
        byte[] value = new byte[128];
        Session session = new Client().open(new Controller(args[0]).pool(args[1]).capacity(100).work(lease -> {
            var room = new Semaphore(Integer.parseInt(args[2]));
            while (lease.held()) {
                room.acquire();
                lease.putAsync(value).whenComplete((version, error) -> room.release());
            }
        }));
        session.awaitStandby();
        Arrays.stream(args).skip(3).forEach(session::tryAcquire);
        System.out.println("ready");
        Thread.currentThread().join();
    }
}

package com.example.kestrel;

import com.example.kestrel.Event.Kind;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Which leases the program may act on, and the running of its work and listener. A lease is held while the sidecar's
 * events allow it and the one deadline is ahead.
 */
final class Beliefs {
    private static final System.Logger LOG = System.getLogger("com.example.kestrel");
    private static final Duration RERUN_AFTER = Duration.ofSeconds(1);
    private static final Event STOP = new Event(null, null);

    /** One lease's share. It changes only under the monitor of its beliefs. */
    static final class State {
        volatile boolean ended;
        volatile boolean recalled;
        /** Opened, and replaced, whenever the lease stops being held. */
        volatile CountDownLatch interruption = new CountDownLatch(1);
        /** The sidecar's last word. */
        boolean unconfirmed;
        /** What the program was last told. */
        private boolean doubted;
        private boolean working;
        /** Whether work has started since the last interruption. */
        private boolean worked;
        /** Whether the listener has had the recall, which the sidecar has yet to hear. */
        private boolean recallSeen;

        private void interrupt() {
            worked = false;
            interruption.countDown();
            interruption = new CountDownLatch(1);
        }
    }

    private final Controller.Work work;
    private final Executor executor;
    private final Consumer<Event> listener;
    private final Consumer<Lease> finished;
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

    private final Map<Lease.Name, Lease> leases = new HashMap<>();
    private final Map<Object, Set<Lease>> lots = new HashMap<>();
    /** Counts the unanswered calls that may be giving each lease or lot away. */
    private final Map<Object, Integer> leaving = new HashMap<>();
    private long untilMicros;
    private boolean alive;

    Beliefs(Controller controller, Consumer<Lease> finished) {
        work = controller.work;
        executor = controller.executor;
        listener = controller.listener;
        this.finished = finished;
    }

    synchronized boolean holds(Lease lease) {
        check();
        return !isOver(lease) && !lease.state.doubted;
    }

    /** Returns null unless the session has the lease. */
    synchronized Lease find(Lease.Name name) {
        return leases.get(name);
    }

    synchronized List<Lease> leases() {
        return List.copyOf(leases.values());
    }

    synchronized List<Lease> mates(Lease lease) {
        return members(lease.lot).stream().filter(mate -> mate != lease)
                .sorted(Comparator.comparing(Lease::key)).toList();
    }

    /** Brings the leases in line with the clock. */
    synchronized void check() {
        boolean ahead = Clock.SYSTEM.micros() < untilMicros;
        if (ahead != alive) {
            alive = ahead;
            leases.values().forEach(this::review);
        }
    }

    synchronized void setDeadline(long micros) {
        // A pause is a doubt, whichever thread wakes first.
        check();
        untilMicros = micros;
        check();
    }

    synchronized void grant(List<Lease> granted) {
        check();
        for (Lease lease : granted) {
            leases.put(lease.name, lease);
            lots.computeIfAbsent(lease.lot, lot -> new HashSet<>()).add(lease);
            events.add(new Event(Kind.GRANTED, lease));
        }
        granted.forEach(this::review);
    }

    synchronized void change(Lease lease, Kind kind) {
        if (kind == Kind.DOUBT || kind == Kind.RESUMED) {
            lease.state.unconfirmed = kind == Kind.DOUBT;
            review(lease);
            return;
        }
        if (kind == Kind.RECALLED) {
            lease.state.recalled = true;
        } else {
            forget(lease);
        }
        lease.state.interrupt();
        events.add(new Event(kind, lease));
    }

    synchronized void loseAll() {
        leases().forEach(lease -> change(lease, Kind.LOST));
    }

    /** Stops believing before a call is sent: another may own the record before the answer is read. */
    synchronized void leave(Object leaseOrLot) {
        leaving.merge(leaseOrLot, 1, Integer::sum);
        members(leaseOrLot).forEach(lease -> lease.state.interrupt());
    }

    /** Undoes {@link #leave}. The sidecar has by now ended the leases that are over. */
    synchronized void settle(Object leaseOrLot) {
        leaving.computeIfPresent(leaseOrLot, (key, count) -> count == 1 ? null : count - 1);
        members(leaseOrLot).forEach(this::review);
    }

    /** Calls the listener with each event, until {@link #stop}. */
    void deliver() throws InterruptedException {
        for (Event event = events.take(); event != STOP; event = events.take()) {
            try {
                listener.accept(event);
            } catch (RuntimeException | Error e) {
                LOG.log(Level.ERROR, "the listener failed on " + event, e);
            }
            // A listener that interrupts itself must not end the delivery.
            Thread.interrupted();
            if (event.kind() == Kind.RECALLED) {
                noteRecallSeen(event.lease());
            }
        }
    }

    void stop() {
        events.add(STOP);
    }

    private synchronized void noteRecallSeen(Lease lease) {
        lease.state.recallSeen = true;
        review(lease);
    }

    private Set<Lease> members(Object leaseOrLot) {
        return leaseOrLot instanceof Lease lease ? Set.of(lease) : lots.getOrDefault(leaseOrLot, Set.of());
    }

    private boolean isOver(Lease lease) {
        return lease.state.ended || lease.state.recalled
                || leaving.containsKey(lease) || leaving.containsKey(lease.lot);
    }

    private void forget(Lease lease) {
        lease.state.ended = true;
        leases.remove(lease.name);
        Set<Lease> lot = lots.get(lease.lot);
        lot.remove(lease);
        if (lot.isEmpty()) {
            lots.remove(lease.lot);
        }
    }

    /** Takes whatever step the lease's state calls for. */
    private void review(Lease lease) {
        State state = lease.state;
        if (state.recallSeen && !state.working) {
            state.recallSeen = false;
            finished.accept(lease);
        }
        if (isOver(lease)) {
            return;
        }
        boolean doubted = state.unconfirmed || !alive;
        if (doubted != state.doubted) {
            state.doubted = doubted;
            events.add(new Event(doubted ? Kind.DOUBT : Kind.RESUMED, lease));
        }
        if (doubted) {
            state.interrupt();
        } else {
            startWork(lease);
        }
    }

    private void startWork(Lease lease) {
        if (work == null || lease.state.working || lease.state.worked) {
            return;
        }
        try {
            executor.execute(() -> runWork(lease));
            lease.state.working = true;
            lease.state.worked = true;
        } catch (RejectedExecutionException e) {
            LOG.log(Level.ERROR, "the executor refused the work on " + lease, e);
        }
    }

    private void runWork(Lease lease) {
        boolean failed = false;
        try {
            // Work starts from the value that the earlier writes leave.
            lease.awaitWrites();
            work.run(lease);
        } catch (Exception | Error e) {
            failed = true;
            // A write that fails as the lease ends is to be expected.
            LOG.log(lease.held() ? Level.ERROR : Level.DEBUG, "work failed on " + lease, e);
            rest(lease);
        } finally {
            endWork(lease, failed);
        }
    }

    private static void rest(Lease lease) {
        try {
            lease.sleep(RERUN_AFTER);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private synchronized void endWork(Lease lease, boolean failed) {
        lease.state.working = false;
        lease.state.worked &= !failed;
        review(lease);
    }
}

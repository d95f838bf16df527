package com.example.kestrel;

import com.example.kestrel.Event.Kind;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Consumer;

/**
 * Which leases the program may act on, and the running of its work and listener. A lease is held while the sidecar's
 * events allow it and the one deadline is ahead.
 *
 * <p>{@link #holds} rests on nothing else, and allocates nothing. The program's events and work follow, in steps that
 * are each marked as done only afterwards, so that one which has failed is taken again.
 *
 * <p>An acquired lease is hidden until it is first held or recalled. After a pause it may be lost before that.
 */
final class Beliefs {
    private static final Duration RERUN_AFTER = Duration.ofSeconds(1);
    private static final Event STOP = new Event(null, null);

    /** One lease's share. It changes only under the monitor of its beliefs. */
    static final class State {
        volatile boolean ended;
        volatile boolean recalled;
        /** Whether the program has held the lease, or been told of its recall. */
        volatile boolean taken;
        /** Whether a call for it has given up. */
        private boolean unwanted;
        /** Opened, and replaced, whenever the lease stops being held. */
        volatile CountDownLatch interruption = new CountDownLatch(1);
        /** The sidecar's last word. */
        boolean unconfirmed;
        /** What the program was last told. */
        private boolean doubted;
        /** The run of the work that has not ended, if any. */
        private Run run;
        /** Whether work has started since the last interruption. */
        private boolean worked;
        /** Whether the listener has had the recall, which the sidecar has yet to hear. */
        private boolean recallSeen;

        private void interrupt() {
            var next = new CountDownLatch(1);
            worked = false;
            interruption.countDown();
            interruption = next;
        }
    }

    private final Controller.Work work;
    private final Executor executor;
    private final Consumer<Event> listener;
    private final Consumer<Lease> finished;

    private final Queue<Event> events = new LinkedList<>();
    private final Map<Lease.Name, Lease> leases = new HashMap<>();
    private final Map<Object, Set<Lease>> lots = new HashMap<>();
    /** The unanswered calls that may be giving each lease or lot away. */
    private final Map<Object, Set<Object>> leaving = new HashMap<>();
    /** The leases whose work could get no thread, oldest first. */
    private final Set<Lease> threadless = new LinkedHashSet<>();
    private long nextTryMicros;
    private long untilMicros;
    /** Whether the deadline was ahead at the last check. */
    private boolean alive;
    /** Whether some lease has not been reviewed since that changed. */
    private boolean unreviewed;
    private Event delivering;

    Beliefs(Controller controller, Consumer<Lease> finished) {
        work = controller.work;
        executor = controller.executor;
        listener = controller.listener;
        this.finished = finished;
    }

    synchronized boolean holds(Lease lease) {
        return Clock.SYSTEM.micros() < untilMicros && !lease.state.unconfirmed && !isOver(lease);
    }

    /** Returns null unless the session has the lease. */
    synchronized Lease find(Lease.Name name) {
        return leases.get(name);
    }

    synchronized List<Lease> leases() {
        return leases.values().stream().filter(lease -> !isHidden(lease)).toList();
    }

    synchronized List<Lease> mates(Lease lease) {
        return members(lease.lot).stream().filter(mate -> mate != lease)
                .sorted(Comparator.comparing(Lease::key)).toList();
    }

    /** Does what the passing of time calls for. */
    synchronized void tick() {
        check();
        while (!threadless.isEmpty() && Clock.SYSTEM.micros() >= nextTryMicros) {
            startWork(threadless.iterator().next());
        }
    }

    /** Brings the events and the work in line with the clock. */
    private void check() {
        boolean ahead = Clock.SYSTEM.micros() < untilMicros;
        if (ahead != alive || unreviewed) {
            alive = ahead;
            unreviewed = true;
            for (Lease lease : leases.values()) {
                review(lease);
            }
            unreviewed = false;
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
            if (lease.pushed()) {
                emit(new Event(Kind.GRANTED, lease));
            }
        }
        granted.forEach(this::review);
    }

    synchronized void change(Lease lease, Kind kind) {
        if (kind == Kind.DOUBT || kind == Kind.RESUMED) {
            lease.state.unconfirmed = kind == Kind.DOUBT;
            review(lease);
            return;
        }
        lease.state.recalled |= kind == Kind.RECALLED;
        lease.state.ended |= kind != Kind.RECALLED;
        lease.state.interrupt();
        if (kind == Kind.RECALLED && !(isHidden(lease) && lease.state.unwanted)) {
            take(lease);
        }
        if (!isHidden(lease)) {
            emit(new Event(kind, lease));
        } else if (kind == Kind.RECALLED) {
            finished.accept(lease);
        }
        if (lease.state.ended) {
            forget(lease);
        }
    }

    /** Keeps a lease and its mates hidden through the recall that follows the withdrawal of their call. */
    synchronized void disown(Lease lease) {
        for (Lease member : members(lease.lot)) {
            member.state.unwanted = true;
        }
    }

    private static boolean isHidden(Lease lease) {
        return !lease.pushed() && !lease.state.taken;
    }

    private void take(Lease lease) {
        if (isHidden(lease)) {
            emit(new Event(Kind.GRANTED, lease));
        }
        lease.state.taken = true;
    }

    synchronized void loseAll() {
        untilMicros = 0;
        for (Lease lease : List.copyOf(leases.values())) {
            change(lease, Kind.LOST);
        }
    }

    /** Stops believing before a call is sent: another may own the record before the answer is read. */
    synchronized void leave(Object leaseOrLot, Object call) {
        leaving.computeIfAbsent(leaseOrLot, key -> new HashSet<>()).add(call);
        members(leaseOrLot).forEach(lease -> lease.state.interrupt());
    }

    /** Undoes {@link #leave}, or any part of it. The sidecar has by now ended the leases that are over. */
    synchronized void settle(Object leaseOrLot, Object call) {
        Set<Object> calls = leaving.getOrDefault(leaseOrLot, new HashSet<>());
        calls.remove(call);
        if (calls.isEmpty()) {
            leaving.remove(leaseOrLot);
        }
        for (Lease lease : members(leaseOrLot)) {
            lease.state.worked = false;
            review(lease);
        }
    }

    /** Calls the listener with each event, until {@link #stop}. If this throws, call it again. */
    void deliver() throws InterruptedException {
        for (Event event = nextEvent(); event != STOP; event = nextEvent()) {
            try {
                listener.accept(event);
            } catch (Throwable e) {
                Threads.report(true, "the listener failed on ", event, e);
            }
            // A listener may have interrupted itself.
            Thread.interrupted();
        }
    }

    synchronized void stop() {
        emit(STOP);
    }

    private void emit(Event event) {
        events.add(event);
        notifyAll();
    }

    /** Takes note that the listener has had the last event, and waits for the next. */
    private synchronized Event nextEvent() throws InterruptedException {
        if (delivering != null && delivering.kind() == Kind.RECALLED) {
            delivering.lease().state.recallSeen = true;
            review(delivering.lease());
        }
        delivering = null;
        while (events.isEmpty()) {
            wait();
        }
        delivering = events.remove();
        return delivering;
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
        if (lot != null && lot.remove(lease) && lot.isEmpty()) {
            lots.remove(lease.lot);
        }
    }

    /** Takes whatever step the lease's state calls for. */
    private void review(Lease lease) {
        State state = lease.state;
        if (state.recallSeen && (state.run == null || state.run.queued)) {
            state.run = null;
            finished.accept(lease);
            state.recallSeen = false;
        }
        if (!isOver(lease)) {
            reviewStanding(lease);
        }
    }

    private void reviewStanding(Lease lease) {
        State state = lease.state;
        boolean doubted = state.unconfirmed || !alive;
        if (!doubted) {
            take(lease);
        } else if (isHidden(lease)) {
            return;
        }
        if (doubted != state.doubted) {
            if (doubted) {
                state.interrupt();
            }
            emit(new Event(doubted ? Kind.DOUBT : Kind.RESUMED, lease));
            state.doubted = doubted;
        }
        startWork(lease);
    }

    /** Starts the work if it is due, or puts it in line for a thread. */
    private void startWork(Lease lease) {
        State state = lease.state;
        boolean due = work != null && !isOver(lease) && !state.doubted && state.run == null && !state.worked;
        if (due && !execute(lease)) {
            threadless.add(lease);
        } else {
            threadless.remove(lease);
        }
    }

    private boolean execute(Lease lease) {
        if (Clock.SYSTEM.micros() < nextTryMicros) {
            return false;
        }
        try {
            var run = new Run(lease);
            lease.state.run = run;
            lease.state.worked = true;
            executor.execute(run);
            return true;
        } catch (Throwable e) {
            lease.state.run = null;
            lease.state.worked = false;
            nextTryMicros = Clock.SYSTEM.micros() + RERUN_AFTER.toMillis() * 1000;
            Threads.report(threadless.isEmpty(), "work waits for a thread, beginning with that on ", lease, e);
            return false;
        }
    }

    /** One run of the work on a lease. */
    private final class Run implements Runnable {
        private final Lease lease;
        /** It is made while there is memory for it. */
        private final Threads.Body end = this::end;
        /** Whether it may be waiting behind the work on other leases. */
        private boolean queued = executor != Controller.OWN_THREADS;
        private boolean failed;

        Run(Lease lease) {
            this.lease = lease;
        }

        @Override
        public void run() {
            if (Thread.holdsLock(Beliefs.this)) {
                throw new RejectedExecutionException("work cannot run in one of the library's threads");
            }
            if (!begin()) {
                return;
            }
            try {
                // Work starts from the value that the earlier writes leave.
                lease.awaitWrites();
                work.run(lease);
            } catch (Throwable e) {
                failed = true;
                // A write that fails as the lease ends is to be expected.
                Threads.report(lease.held(), "work failed on ", lease, e);
                rest();
            } finally {
                Threads.persist(end);
            }
        }

        /** Says whether the run is still wanted. */
        private boolean begin() {
            synchronized (Beliefs.this) {
                queued = false;
                return lease.state.run == this;
            }
        }

        private void rest() {
            try {
                lease.sleep(RERUN_AFTER);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }

        private void end() {
            synchronized (Beliefs.this) {
                if (lease.state.run == this) {
                    lease.state.run = null;
                    lease.state.worked &= !failed;
                }
                review(lease);
            }
        }
    }
}

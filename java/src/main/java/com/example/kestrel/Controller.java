package com.example.kestrel;

import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.Executor;
import java.util.function.Consumer;

/** Describes a session, for {@link Client#open}. Later changes do not affect a session that is open. */
public final class Controller {
    /** What a controller does with a lease. */
    @FunctionalInterface
    public interface Work {
        /** Acts as the owner, and returns once the lease is not {@linkplain Lease#held held}. */
        void run(Lease lease) throws Exception;
    }

    static final Executor OWN_THREADS = task -> Threads.start("kestrel-work", task::run);

    Work work;
    Consumer<Event> listener = event -> { };
    Executor executor = OWN_THREADS;

    private final String name;
    private Duration ttl = Duration.ZERO;
    private String pool = "";
    private int capacity;
    private boolean failback;
    private boolean declines;
    private String address = "";

    /** Others see the owner as {@code name@site}. */
    public Controller(String name) {
        this.name = name;
    }

    /** Sets how long the program may be silent before it loses its leases: 0.5 to 10 s, by default the fleet's. */
    public Controller ttl(Duration value) {
        ttl = Objects.requireNonNull(value);
        return this;
    }

    /** Names the controllers that inherit the session's records when it dies or closes. */
    public Controller pool(String value) {
        pool = value;
        return this;
    }

    /** Says where others reach the controller. Readers of its records and routers are told. */
    public Controller address(String value) {
        address = Objects.requireNonNull(value);
        return this;
    }

    /** Sets how many of the pool's records the session may inherit. */
    public Controller capacity(int value) {
        capacity = value;
        return this;
    }

    /** Asks for the records that an earlier session of this name and site lost. */
    public Controller failback() {
        failback = true;
        return this;
    }

    /** Has a record that came unasked, and was never used, return to the pool that it came from. */
    public Controller declines() {
        declines = true;
        return this;
    }

    /**
     * Runs work in a thread of its own for each lease, acquired or inherited. It runs again if the lease resumes, or
     * a second after it has thrown. A recalled lease can be written until it has returned, and is then released.
     */
    public Controller work(Work value) {
        work = value;
        return this;
    }

    /**
     * Runs the work on an executor, such as one of virtual threads. A task that it refuses, or runs in the caller, is
     * offered again a second later. One that is still queued when its lease is recalled does nothing.
     */
    public Controller work(Work value, Executor on) {
        executor = Objects.requireNonNull(on);
        return work(value);
    }

    /** Calls a listener with each event in order, from one thread. A recalled lease is kept until that has returned. */
    public Controller onEvent(Consumer<Event> value) {
        listener = Objects.requireNonNull(value);
        return this;
    }

    /** Returns the call that opens the session. One that is draining does not inherit. */
    Request opening(boolean inherits) {
        Request request = new Request("open").with("name", name).with("ttl_ms", ttl.toMillis()).with("pool", pool)
                .with("capacity", inherits ? capacity : 0).with("failback", inherits && failback)
                .with("declines", declines).with("pid", ProcessHandle.current().pid());
        return address.isEmpty() ? request : request.with("address", address);
    }
}

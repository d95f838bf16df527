package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * A controller's claim to be alive, which the sidecar renews for as long as this JVM runs. If the sidecar goes, or
 * the library cannot read or send, all leases are lost, and the session opens again as soon as it can.
 *
 * <p>An interrupt withdraws an acquire, and ends the wait for a drain. Every call still reports its true outcome, and
 * leaves the thread interrupted.
 */
public final class Session implements AutoCloseable {
    private static final long REOPEN_MILLIS = 100;
    /** So many fit in one request, whatever their keys. Beyond that the oldest are dropped. */
    private static final int MAX_RECEIPTS = 3000;

    final Beliefs beliefs;

    private final Path socket;
    private final Request opening;
    private final Request openingDrained;
    private final CountDownLatch closing = new CountDownLatch(1);
    private final CountDownLatch ended = new CountDownLatch(1);
    /** Held while the session closes, or takes a new link. */
    private final Object changing = new Object();
    /** The values that have come ahead of their grants. Only the reading thread uses it. */
    private final Map<Lease.Name, byte[]> valuesAhead = new HashMap<>();
    private final List<String> receipts = new ArrayList<>();
    private volatile Link link;
    /** The threads that run futures' dependent stages. */
    private volatile List<Thread> completing = List.of();
    private volatile String site;
    private volatile boolean draining;

    Session(Path socket, Controller controller) {
        this.socket = socket;
        opening = controller.opening(true);
        openingDrained = controller.opening(false);
        beliefs = new Beliefs(controller, lease -> link.tell(new Request("finished").about(lease)));
        warmUp();
        link = open();
        try {
            Threads.start("kestrel-events", beliefs::deliver);
            Thread pulser = Threads.start("kestrel-pulse", this::pulse);
            completing = List.of(pulser, Threads.start("kestrel-reader", this::run));
        } catch (Throwable e) {
            closing.countDown();
            ended.countDown();
            link.hangUp();
            beliefs.stop();
            throw e;
        }
    }

    /** Returns where the session was opened. Others know the controller as {@code name@site}. */
    public String site() {
        return site;
    }

    /** Returns the leases that have not ended, those in doubt too. */
    public List<Lease> leases() {
        return beliefs.leases();
    }

    /**
     * Takes a record's lease, creating the record if need be, or fails with {@code HELD}. If the session has the lease
     * already, it returns that. After any error the caller is not the owner and will not become it.
     */
    public Lease tryAcquire(String key, AcquireOption... options) {
        return ask(new Request("acquire").with("key", key), options).get(0);
    }

    /** Is like {@link #tryAcquire}, but queues for the record, by default without a time limit. */
    public Lease acquire(String key, AcquireOption... options) {
        return ask(new Request("acquire").with("key", key).with("wait", true), options).get(0);
    }

    /** Makes a record with a value and takes its lease, or fails with {@code EXISTS}. */
    public Lease create(String key, byte[] value, AcquireOption... options) {
        return ask(new Request("create").with("records", Map.of(key, value)), options).get(0);
    }

    /** Creates records of one home that move as one, all or none, and returns their leases in key order. */
    public List<Lease> createBundle(String label, Map<String, byte[]> values, AcquireOption... options) {
        if (label.isEmpty()) {
            throw new KestrelException(Reason.INVALID, "a bundle needs a label");
        }
        return ask(new Request("create").with("records", Map.copyOf(values)).with("bundle", label), options);
    }

    /** Recalls a record and its bundle from an owner in this session's pool. Any other owner gives {@code HELD}. */
    public Lease request(String key, AcquireOption... options) {
        return ask(new Request("request").with("key", key), options).get(0);
    }

    /**
     * Takes amounts of a host that a search has found, or fails with {@code HELD}. After any error nothing stays
     * reserved. It ends with its lease, unless the session has a pool: it then passes to an heir, and stays booked.
     */
    public Lease reserve(Answer.Host host, Map<String, Long> amounts, byte[] value) {
        return ask(new Request("reserve").with("host", host).with("amounts", amounts).with("value", value)).get(0);
    }

    /** Reserves amounts of a host that matches, and saves a value with them. */
    public Reservation place(Query query, Map<String, Long> amounts, byte[] value) {
        Request request = new Request("place").with("query", query.terms).with("amounts", amounts).with("value", value);
        return awaitGrant(request, result -> new Reservation(
                Json.GSON.fromJson(result.getAsJsonObject().get("host"), Answer.Host.class),
                known(result.getAsJsonObject().get("leases")).get(0)), Reservation::lease);
    }

    /** Changes records of one home, all or none, and returns their new versions. */
    public long[] write(Mutation... batch) {
        List<Mutation> mutations = List.of(batch);
        Request request = new Request("write").with("mutations", mutations.stream().map(Mutation::fields).toList());
        List<Lease> deleted = mutations.stream().filter(each -> each.value == null).map(each -> each.lease).toList();
        return await(() -> start(request, result -> saved(mutations, result), deleted));
    }

    /** Waits until a session with a capacity can inherit in every cell. */
    public void awaitStandby() {
        callInterruptibly(new Request("wait_standby"));
    }

    /** Inherits no more, and gradually gives the records to the pool. It returns when none remain. */
    public void drain() {
        drainTo("");
    }

    /** Is like {@link #drain}, but gives the records to the named controller on the same node. */
    public void drainTo(String successor) {
        boolean before = draining;
        draining = true;
        try {
            callInterruptibly(new Request("drain").with("to", successor));
        } catch (KestrelException e) {
            draining = before || e.reason() == Reason.UNKNOWN;
            throw e;
        }
    }

    /** Recalls every lease, waits for its work, and passes the records on. After an error they expire instead. */
    @Override
    public void close() {
        synchronized (changing) {
            if (closing.getCount() == 0) {
                return;
            }
            closing.countDown();
            try {
                call(new Request("close"), List.of());
            } catch (KestrelException e) {
                throw new KestrelException(Reason.UNKNOWN, "the records pass on when they expire: " + e, e);
            } finally {
                link.hangUp();
            }
        }
    }

    void call(Request request, List<?> leaving) {
        await(() -> start(request, result -> result, leaving));
    }

    /** Sends a call. Its result is converted in the reading thread, before any later message is read. */
    <T> CompletableFuture<T> start(Request request, Function<JsonElement, T> convert, List<?> leaving) {
        return start(new Call<>(request, convert, beliefs, leaving));
    }

    private <T> CompletableFuture<T> start(Call<T> call) {
        Link current = link;
        try {
            call.prepare();
            current.call(call);
        } catch (KestrelException e) {
            call.fail(e);
        } catch (Throwable e) {
            abandon(call, current);
            throw e;
        }
        return call.result;
    }

    /** Leaves no lease renewed and yet never held, after a call that could not be sent. */
    private static void abandon(Call<?> call, Link on) {
        try {
            call.settle();
        } catch (Throwable e) {
            on.hangUp();
        }
    }

    <T> T await(Supplier<CompletableFuture<T>> call) {
        return await(call, () -> { });
    }

    private <T> T await(Supplier<CompletableFuture<T>> call, Runnable onInterrupt) {
        if (completing.contains(Thread.currentThread())) {
            throw new KestrelException(Reason.INVALID, "a future's dependent stage must not wait for a call");
        }
        CompletableFuture<T> result = call.get();
        boolean interrupted = false;
        try {
            while (true) {
                try {
                    return result.get();
                } catch (InterruptedException e) {
                    interrupted = true;
                    onInterrupt.run();
                }
            }
        } catch (ExecutionException e) {
            Reason reason = e.getCause() instanceof KestrelException cause ? cause.reason() : Reason.UNKNOWN;
            throw new KestrelException(reason, e.getCause().getMessage(), e.getCause());
        } finally {
            if (interrupted) {
                Thread.currentThread().interrupt();
            }
        }
    }

    private void callInterruptibly(Request request) {
        await(() -> start(request, result -> result, List.of()), () -> cancel(request));
    }

    private <T> T awaitGrant(Request request, Function<JsonElement, T> convert, Function<T, Lease> leaseOf) {
        while (true) {
            var call = new Acquire<>(request, convert, leaseOf, beliefs);
            try {
                return await(() -> start(call), () -> {
                    call.interrupted = true;
                    cancel(request);
                });
            } catch (Throwable e) {
                if (!(e instanceof KestrelException failure) || failure.reason() == Reason.UNKNOWN) {
                    withdraw(call);
                }
                // A caller that waits without a limit goes on waiting.
                if (!(e instanceof KestrelException && call.missed && request.endless()) || call.interrupted) {
                    throw e;
                }
            }
        }
    }

    private void cancel(Request request) {
        link.tell(new Request("cancel").numbered(request.id()));
    }

    private void withdraw(Acquire<?> call) {
        try {
            if (call.lease != null) {
                beliefs.disown(call.lease);
            }
        } finally {
            link.withdraw(call.request);
        }
    }

    private List<Lease> ask(Request request, AcquireOption... options) {
        for (AcquireOption option : options) {
            request.with(option.field, option.value);
        }
        return awaitGrant(request, this::known, leases -> leases.get(0));
    }

    private List<Lease> leasesOf(JsonElement grants) {
        List<Lease.Grant> all = List.of(Json.GSON.fromJson(grants, Lease.Grant[].class));
        List<Lease> leases = all.stream().map(grant -> new Lease(this, grant, valueOf(grant))).toList();
        if (all.stream().anyMatch(grant -> grant.value() == null)) {
            valuesAhead.clear();
        }
        return leases;
    }

    private byte[] valueOf(Lease.Grant grant) {
        return grant.value() == null ? valuesAhead.get(new Lease.Name(grant.key(), grant.fence())) : grant.value();
    }

    private List<Lease> known(JsonElement grants) {
        return Stream.of(Json.GSON.fromJson(grants, Lease.Grant[].class)).map(this::known).toList();
    }

    /** Returns the session's own lease for a grant in an answer. If it has none, that has ended already. */
    private Lease known(Lease.Grant grant) {
        Lease lease = beliefs.find(new Lease.Name(grant.key(), grant.fence()));
        if (lease == null) {
            lease = new Lease(this, grant, grant.value());
            lease.state.ended = true;
            lease.state.taken = !grant.lost();
        }
        return lease;
    }

    private static long[] saved(List<Mutation> batch, JsonElement result) {
        long[] versions = new long[batch.size()];
        for (int i = 0; i < versions.length; i++) {
            Mutation mutation = batch.get(i);
            JsonElement each = result.getAsJsonArray().get(i);
            versions[i] = mutation.value == null ? each.getAsLong() : mutation.lease.save(mutation.value, each);
        }
        return versions;
    }

    /**
     * Takes a sample grant into beliefs that are thrown away, and sends nothing. The JVM would otherwise load and link
     * 200 classes in a standby's first failover, which takes 50 ms of an idle core.
     */
    private void warmUp() {
        var grant = new Lease.Grant("home/sample", 1, new byte[1], 1, "", true, false, false, null, null);
        List<Lease> sample = leasesOf(Json.GSON.toJsonTree(List.of(grant)));
        var unused = new Beliefs(new Controller("sample"), lease -> { });
        unused.setDeadline(Long.MAX_VALUE);
        unused.grant(sample);
    }

    private Link open() {
        var connection = new Connection(socket);
        try {
            Request terms = draining ? openingDrained : opening;
            receipts.subList(0, Math.max(receipts.size() - MAX_RECEIPTS, 0)).clear();
            terms.with("revision", connection.revised() ? (Object) 1 : null);
            terms.with("unanswered", connection.revised() ? receipts : null);
            site = connection.ask(terms, Reason.REFUSED).getAsJsonObject("result").get("site").getAsString();
            return new Link(connection, receipts);
        } catch (Throwable e) {
            connection.close();
            throw e;
        }
    }

    private void run() throws InterruptedException {
        while (true) {
            link.run(this::onEvent, beliefs::loseAll);
            valuesAhead.clear();
            if (closing.await(REOPEN_MILLIS, TimeUnit.MILLISECONDS)) {
                break;
            }
            reopen();
        }
        ended.countDown();
        beliefs.stop();
    }

    private void reopen() {
        try {
            Link next = open();
            synchronized (changing) {
                if (closing.getCount() == 0) {
                    next.hangUp();
                }
                link = next;
            }
        } catch (KestrelException e) {
            // The sidecar, or its node, is not back yet.
        }
    }

    private void pulse() throws InterruptedException {
        while (!ended.await(Link.PULSE_MILLIS, TimeUnit.MILLISECONDS)) {
            beliefs.tick();
            link.pulse();
        }
    }

    private void onEvent(JsonObject message) {
        String event = message.get("event").getAsString();
        switch (event) {
            case "deadline" -> beliefs.setDeadline(message.get("until_us").getAsLong());
            case "value" -> valuesAhead.put(Json.GSON.fromJson(message, Lease.Name.class),
                    Json.GSON.fromJson(message.get("value"), byte[].class));
            case "granted" -> beliefs.grant(leasesOf(message.get("leases")));
            default -> Json.constant(Event.Kind.values(), event).ifPresent(kind ->
                    beliefs.change(beliefs.find(Json.GSON.fromJson(message, Lease.Name.class)), kind));
        }
    }
}

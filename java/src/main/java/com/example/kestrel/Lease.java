package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonElement;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;

/** A session's ownership of one record under one fence. */
public final class Lease {
    record Name(String key, long fence) {}

    /** What a reservation has booked: amounts of the host with this ID. */
    public record Reserved(String host, Map<String, Long> amounts) {}

    record Grant(
            String key, long fence, byte[] value, long version, String bundle, boolean pushed, boolean doubt,
            boolean lost, Reserved reserved, List<String> aliases) {}

    private record Saved(byte[] value, long version) {}

    private record Aliased(List<String> aliases, long version) {}

    final Name name;
    /** What a handoff takes: the bundle, or else only this lease. */
    final Object lot;
    final Beliefs.State state = new Beliefs.State();

    private final Session session;
    private final String bundle;
    private final boolean pushed;
    private final Reserved reserved;
    private final Set<CompletableFuture<Long>> writes = ConcurrentHashMap.newKeySet();
    private volatile Saved saved;
    /** Null if the record has had no alias under this lease. */
    private volatile Aliased aliased;

    Lease(Session session, Grant grant, byte[] value) {
        this.session = session;
        name = new Name(grant.key, grant.fence);
        bundle = grant.bundle;
        pushed = grant.pushed;
        reserved = grant.reserved;
        saved = new Saved(value, grant.version);
        aliased = grant.aliases == null ? null : new Aliased(grant.aliases, grant.version);
        lot = bundle.isEmpty() ? this : List.of(grant.key.substring(0, grant.key.indexOf('/')), bundle);
        state.unconfirmed = grant.doubt;
    }

    /** Names the record. */
    public String key() {
        return name.key;
    }

    /** Returns the grant's number. Give it to whatever the controller commands outside Kestrel. */
    public long fence() {
        return name.fence;
    }

    /** Returns the record's label, or an empty string. */
    public String bundle() {
        return bundle;
    }

    /** Says whether the record was inherited or handed over, rather than acquired. */
    public boolean pushed() {
        return pushed;
    }

    /** Returns what the record has booked, if it is a reservation. */
    public Optional<Reserved> reserved() {
        return Optional.ofNullable(reserved);
    }

    /** Returns the value as it was granted, or as the lease's last acknowledged write left it. */
    public byte[] value() {
        return saved.value.clone();
    }

    /** Returns the version of {@link #value}. */
    public long version() {
        return saved.version;
    }

    /** Returns the record's aliases, as they were granted or as the lease's last acknowledged change left them. */
    public List<String> aliases() {
        return aliased == null ? List.of() : List.copyOf(aliased.aliases);
    }

    /** Says whether the controller may act now. It reads the clock, so it is right straight after a pause. */
    public boolean held() {
        return session.beliefs.holds(this);
    }

    /** Says whether the record is wanted elsewhere. */
    public boolean recalled() {
        return state.recalled;
    }

    /** Says whether the lease is over for good. */
    public boolean ended() {
        return state.ended;
    }

    /** Returns the rest of the bundle, in key order. All are there before the first event or work. */
    public List<Lease> mates() {
        return session.beliefs.mates(this);
    }

    /** Waits for so long, and returns true. Returns false as soon as the lease is not held. */
    public boolean sleep(Duration time) throws InterruptedException {
        CountDownLatch interruption = state.interruption;
        return held() && !interruption.await(TimeUnit.NANOSECONDS.convert(time), TimeUnit.NANOSECONDS) && held();
    }

    /** Saves a value, and returns the new version. A lease's writes apply in order, each at most once. */
    public long put(byte[] value) {
        return session.await(() -> putAsync(value));
    }

    /** Saves a value if the record is at a version, and otherwise fails with {@code VERSION_MISMATCH}. */
    public long put(byte[] value, long ifVersion) {
        return session.await(() -> putAsync(value, ifVersion));
    }

    /** Saves a value, and replaces the record's expiry. Other puts keep that. */
    public long put(byte[] value, Expiry expiry) {
        return session.await(() -> putAsync(value, expiry));
    }

    /** Saves a value, and changes the record's aliases in the same step. */
    public long put(byte[] value, Aliases aliases) {
        return session.await(() -> putAsync(value, aliases));
    }

    /** Starts a {@link #put(byte[])}. The future's dependent stages must not block, unless they are async. */
    public CompletableFuture<Long> putAsync(byte[] value) {
        return startPut(value.clone(), null, null, null);
    }

    /** Starts a {@link #put(byte[], long)}. */
    public CompletableFuture<Long> putAsync(byte[] value, long ifVersion) {
        return startPut(value.clone(), ifVersion, null, null);
    }

    /** Starts a {@link #put(byte[], Expiry)}. */
    public CompletableFuture<Long> putAsync(byte[] value, Expiry expiry) {
        return startPut(value.clone(), null, expiry, null);
    }

    /** Starts a {@link #put(byte[], Aliases)}. */
    public CompletableFuture<Long> putAsync(byte[] value, Aliases aliases) {
        return startPut(value.clone(), null, null, aliases);
    }

    /** Removes the record and ends the lease. If that is refused, the lease goes on. */
    public void delete() {
        session.write(Mutation.delete(this));
    }

    /** Frees this one record for the next in its queue, unless the lease is over. After an error that goes on. */
    public void release() {
        try {
            session.call(new Request("release").about(this), List.of(this));
        } catch (KestrelException e) {
            if (e.reason() == Reason.UNKNOWN || !ended()) {
                throw e;
            }
        }
    }

    /** Grants the record and its bundle to a running {@code name@site}. If that is refused, the leases go on. */
    public void handoff(String to) {
        session.call(new Request("handoff").about(this).with("to", to), List.of(lot));
    }

    /** Connects a far controller to the record's cell, which shortens a handoff in the next 5 s. */
    public void prepareHandoff(String to) {
        session.call(new Request("prepare_handoff").about(this).with("to", to), List.of());
    }

    @Override
    public String toString() {
        return name.key + " under fence " + name.fence;
    }

    private CompletableFuture<Long> startPut(byte[] value, Long ifVersion, Expiry expiry, Aliases aliases) {
        Request request = new Request("put").about(this).with("value", value).with("if_version", ifVersion)
                .with("expiry", expiry).with("aliases", aliases);
        CompletableFuture<Long> write = session.start(request, result -> save(value, result), List.of());
        writes.add(write);
        write.whenComplete((version, error) -> writes.remove(write));
        // The caller may cancel or complete its own future, which must not hide the outcome from the lease.
        return write.copy();
    }

    /** Only the reading thread calls this. */
    long save(byte[] value, JsonElement result) {
        Aliased changed = result.isJsonObject() ? Json.GSON.fromJson(result, Aliased.class) : null;
        long version = changed == null ? result.getAsLong() : changed.version;
        if (changed != null && (aliased == null || version > aliased.version)) {
            aliased = changed;
        }
        if (version > saved.version) {
            saved = new Saved(value, version);
        }
        return version;
    }

    void awaitWrites() {
        List.copyOf(writes).forEach(write -> write.exceptionally(error -> 0L).join());
    }
}

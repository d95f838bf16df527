package com.example.kestrel;

import java.util.Objects;

/** One record's part of a batch. */
public final class Mutation {
    record Fields(
            String key, long fence, byte[] value, boolean delete, Long ifVersion, Expiry expiry, Aliases aliases) {}

    final Lease lease;
    /** Null deletes the record. */
    final byte[] value;
    private final Long expectedVersion;
    private final Expiry expiry;
    private final Aliases aliases;

    private Mutation(Lease lease, byte[] value, Long expectedVersion, Expiry expiry, Aliases aliases) {
        this.lease = Objects.requireNonNull(lease);
        this.value = value;
        this.expectedVersion = expectedVersion;
        this.expiry = expiry;
        this.aliases = aliases;
    }

    /** Saves a value. */
    public static Mutation put(Lease lease, byte[] value) {
        return new Mutation(lease, value.clone(), null, null, null);
    }

    /** Removes the record and ends the lease. */
    public static Mutation delete(Lease lease) {
        return new Mutation(lease, null, null, null, null);
    }

    /** Returns a mutation that refuses the whole batch unless the record is at this version. */
    public Mutation ifVersion(long version) {
        return new Mutation(lease, value, version, expiry, aliases);
    }

    /** Returns a put that also replaces the record's expiry. */
    public Mutation expires(Expiry newExpiry) {
        return new Mutation(lease, value, expectedVersion, Objects.requireNonNull(newExpiry), aliases);
    }

    /** Returns a put that also changes the record's aliases. */
    public Mutation aliasing(Aliases change) {
        return new Mutation(lease, value, expectedVersion, expiry, Objects.requireNonNull(change));
    }

    Fields fields() {
        return new Fields(lease.key(), lease.fence(), value, value == null, expectedVersion, expiry, aliases);
    }
}

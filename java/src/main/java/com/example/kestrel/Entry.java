package com.example.kestrel;

import java.util.List;

/**
 * A record as its cell has it.
 *
 * @param owner {@code name@site}, or empty if nobody holds the record
 * @param fence the last one granted
 * @param queue the waiting controllers, in order
 * @param ownerAddress what the owner gave as its {@linkplain Controller#address address}, or empty
 * @param expiry {@link Expiry#NEVER} if it has none
 */
public record Entry(
        String key, byte[] value, long version, String owner, long fence, String bundle, String pool,
        List<String> queue, String ownerAddress, Expiry expiry) {
    /** Takes a null address or expiry for none. */
    public Entry {
        ownerAddress = ownerAddress == null ? "" : ownerAddress;
        expiry = expiry == null ? Expiry.NEVER : expiry;
    }

    /** Makes one that never expires, and whose owner has no address. */
    public Entry(
            String key, byte[] value, long version, String owner, long fence, String bundle, String pool,
            List<String> queue) {
        this(key, value, version, owner, fence, bundle, pool, queue, "", null);
    }
}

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
 * @param aliases in order, with its numbers
 * @param isAlias marks what Kestrel keeps at an alias's key; see {@link Client#resolve}
 */
public record Entry(
        String key, byte[] value, long version, String owner, long fence, String bundle, String pool,
        List<String> queue, String ownerAddress, Expiry expiry, List<String> aliases, boolean isAlias) {
    /** Takes a null address, expiry or list of aliases for none. */
    public Entry {
        ownerAddress = ownerAddress == null ? "" : ownerAddress;
        expiry = expiry == null ? Expiry.NEVER : expiry;
        aliases = aliases == null ? List.of() : aliases;
    }

    /** Makes one that never expires, has no aliases, and whose owner has no address. */
    public Entry(
            String key, byte[] value, long version, String owner, long fence, String bundle, String pool,
            List<String> queue) {
        this(key, value, version, owner, fence, bundle, pool, queue, "", null, null, false);
    }
}

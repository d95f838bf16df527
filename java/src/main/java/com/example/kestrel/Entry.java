package com.example.kestrel;

import java.util.List;

/**
 * A record as its cell has it.
 *
 * @param owner {@code name@site}, or empty if nobody holds the record
 * @param fence the last one granted
 * @param queue the waiting controllers, in order
 * @param ownerAddress what the owner gave as its {@linkplain Controller#address address}, or empty
 */
public record Entry(
        String key, byte[] value, long version, String owner, long fence, String bundle, String pool,
        List<String> queue, String ownerAddress) {
    /** Takes a null address for none. */
    public Entry {
        ownerAddress = ownerAddress == null ? "" : ownerAddress;
    }

    /** Makes one whose owner has no address. */
    public Entry(
            String key, byte[] value, long version, String owner, long fence, String bundle, String pool,
            List<String> queue) {
        this(key, value, version, owner, fence, bundle, pool, queue, "");
    }
}

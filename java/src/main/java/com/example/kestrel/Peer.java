package com.example.kestrel;

/**
 * One controller of a pool.
 *
 * @param capacity how many records it may inherit
 * @param spare how many more it would
 */
public record Peer(String name, String site, String region, long held, long capacity, long spare, boolean draining) {
    /** Returns {@code name@site}, as {@link Lease#handoff} takes it. */
    public String fullName() {
        return name + "@" + site;
    }
}

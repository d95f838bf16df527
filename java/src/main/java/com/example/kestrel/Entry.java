package com.example.kestrel;

import java.util.List;

/**
 * A record as its cell has it.
 *
 * @param owner {@code name@site}, or empty if nobody holds the record
 * @param fence the last one granted
 * @param queue the waiting controllers, in order
 */
public record Entry(
        String key, byte[] value, long version, String owner, long fence, String bundle, String pool,
        List<String> queue) {}

package com.example.kestrel;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/** Changes how a record is acquired. */
public final class AcquireOption {
    final String field;
    final Object value;

    private AcquireOption(String field, Object value) {
        this.field = field;
        this.value = value;
    }

    /** Fails with {@code NOT_FOUND} rather than create the record. */
    public static AcquireOption ifExists() {
        return new AcquireOption("if_exists", true);
    }

    /** Labels the record. The records of one home that a session holds under one label move as one. */
    public static AcquireOption inBundle(String label) {
        return new AcquireOption("bundle", label);
    }

    /** Gives an expiry to the records that are created. */
    public static AcquireOption expiring(Expiry expiry) {
        return new AcquireOption("expiry", expiry);
    }

    /** Gives aliases and numbers to the one record that is created. */
    public static AcquireOption aliased(Aliases aliases) {
        return new AcquireOption("aliases", aliases);
    }

    /** Gives aliases and numbers to the records of a new bundle, by their keys. */
    public static AcquireOption aliased(Map<String, Aliases> byKey) {
        return new AcquireOption("aliases_by_key", new HashMap<>(byKey));
    }

    /** Gives up after so long, also in a queue. */
    public static AcquireOption within(Duration timeout) {
        return new AcquireOption("timeout_ms", Math.max(timeout.toMillis(), 1));
    }
}

package com.example.kestrel;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Selects hosts. */
public final class Query {
    final Map<String, Object> terms = new HashMap<>();

    /** Takes a condition such as {@code cpu < 50 and ram_free > 4GiB}. An empty one matches every host. */
    public Query(String where) {
        terms.put("where", where);
    }

    /** Sets the most hosts to return. */
    public Query limit(int hosts) {
        return with("limit", hosts);
    }

    /** Sorts by an attribute, lowest first. Unsorted answers are shuffled. */
    public Query orderBy(String attribute) {
        return with("order_by", attribute);
    }

    /** Puts the highest first. */
    public Query descending() {
        return with("descending", true);
    }

    /** Searches only these sites. */
    public Query sites(String... names) {
        return with("sites", List.of(names));
    }

    /** Searches only these regions. */
    public Query regions(String... names) {
        return with("regions", List.of(names));
    }

    private Query with(String name, Object value) {
        terms.put(name, value);
        return this;
    }
}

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

    /** Draws the hosts at random from so many of the best, so that rivals seldom choose the same. */
    public Query amongBest(int hosts) {
        return with("among_best", hosts);
    }

    /** Sets the most hosts for each {@code site}, {@code region} or value of a name. */
    public Query maxPer(String name, int hosts) {
        return with("per", name).with("max_per", hosts);
    }

    /** Puts a site's hosts first, then its region's, and then others by round trip. */
    public Query near(String site) {
        return with("near", site);
    }

    /** Returns a total for each {@code site}, {@code region} or value of a name, in place of the hosts. */
    public Query groupBy(String name) {
        return with("group_by", name);
    }

    /** Returns totals with the sums of up to eight attributes, in place of the hosts. */
    public Query sum(String... attributes) {
        return with("sum", List.of(attributes));
    }

    /** Asks no other region for the time. Leave it off if a whole region can freeze with its clocks. */
    public Query trustNearClocks() {
        return with("trust_near_clocks", true);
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

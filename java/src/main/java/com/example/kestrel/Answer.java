package com.example.kestrel;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The result of a search. One that is neither incomplete nor at its limit holds every host that has kept reporting,
 * and matching, for the last five seconds.
 *
 * @param missing the sites or regions whose matches may be lacking
 * @param absent those whose lost hosts leave the answer complete, since its limit is met
 */
public record Answer(
        List<Host> hosts, boolean incomplete, List<String> missing, List<String> absent, boolean limitReached,
        Census census, List<Total> totals) {
    Answer cutShort() {
        List<String> lacking = Stream.concat(Stream.of("*"), missing.stream()).distinct().toList();
        return new Answer(hosts, true, lacking, absent, limitReached, census, totals);
    }

    /** The hosts of the places that were asked. Those expected include the silent and the unreachable. */
    public record Census(int expected, int silent, int unreachable, int unreachableSites) {}

    /** The matches that have one value of {@link Query#groupBy}. */
    public record Total(String key, int hosts, Map<String, Double> sums) {}

    /** One report that satisfies the whole query. Its age is an upper bound. */
    public record Host(String id, String site, long ageMs, Map<String, Double> attrs, Map<String, String> labels) {}
}

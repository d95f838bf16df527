package com.example.kestrel;

import java.util.List;
import java.util.stream.Stream;

/**
 * Changes the further keys by which {@link Client#resolve} finds a record. It is part of a put or a creation, and
 * applies with that or not at all.
 *
 * @param add keys in any homes; if another record has one, the write fails with {@code ALIAS_TAKEN}
 * @param remove these go first, and those that the record lacks are passed over
 * @param take adds a free number of each pool unless the record has one of it, or fails with {@code NO_NUMBER}
 */
public record Aliases(List<String> add, List<String> remove, List<Numbers> take) {
    /** Copies the lists. */
    public Aliases {
        add = List.copyOf(add);
        remove = List.copyOf(remove);
        take = List.copyOf(take);
    }

    /** Returns a change that adds these. */
    public static Aliases adding(String... aliases) {
        return new Aliases(List.of(aliases), List.of(), List.of());
    }

    /** Returns a change that removes these. */
    public static Aliases removing(String... aliases) {
        return adding().andRemoving(aliases);
    }

    /** Returns a change that takes a number of each of these. */
    public static Aliases taking(Numbers... pools) {
        return adding().andTaking(pools);
    }

    /** Returns a change that also removes these. */
    public Aliases andRemoving(String... aliases) {
        return new Aliases(add, Stream.concat(remove.stream(), List.of(aliases).stream()).toList(), take);
    }

    /** Returns a change that also takes a number of each of these. */
    public Aliases andTaking(Numbers... pools) {
        return new Aliases(add, remove, Stream.concat(take.stream(), List.of(pools).stream()).toList());
    }
}

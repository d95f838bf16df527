package com.example.kestrel;

import java.util.List;
import java.util.OptionalLong;
import java.util.regex.Pattern;

/**
 * A pool of unique numbers, from first to last. Each is an alias of the record that has taken it, and is free again
 * once that has lost the alias.
 *
 * @param prefix begins the aliases, and ends in a slash: {@code nyc/ip/}
 */
public record Numbers(String prefix, long first, long last) {
    private static final Pattern DECIMAL = Pattern.compile("0|[1-9][0-9]{0,15}");

    /** Returns the key of a number, to resolve or remove it, or to ask for that very one. */
    public String alias(long number) {
        return prefix + number;
    }

    /** Returns the pool's number among a lease's or a record's aliases. */
    public OptionalLong among(List<String> aliases) {
        return aliases.stream().filter(alias -> alias.startsWith(prefix)).map(alias -> alias.substring(prefix.length()))
                .filter(DECIMAL.asMatchPredicate()).mapToLong(Long::parseLong)
                .filter(number -> first <= number && number <= last).findFirst();
    }
}

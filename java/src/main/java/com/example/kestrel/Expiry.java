package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import java.time.Duration;

/**
 * Has a record deleted once it has had no owner, or no write, for so many seconds. Zero is never. A restart, a move or
 * a restore may make the delete later, and nothing makes it earlier.
 */
public record Expiry(long unownedSeconds, long unwrittenSeconds) {
    /** Ends the expiry that a record has. */
    public static final Expiry NEVER = new Expiry(0, 0);

    /** Counts from when the record lost its owner. One that waits for an heir has none. */
    public static Expiry unowned(Duration time) {
        return new Expiry(seconds(time), 0);
    }

    /** Counts from the last write. An owner loses its lease. */
    public static Expiry unwritten(Duration time) {
        return NEVER.orUnwritten(time);
    }

    /** Returns an expiry that also counts from the last write. */
    public Expiry orUnwritten(Duration time) {
        return new Expiry(unownedSeconds, seconds(time));
    }

    private static long seconds(Duration time) {
        if (time.isNegative()) {
            throw new KestrelException(Reason.INVALID, "an expiry of " + time + " is negative");
        }
        return time.getSeconds() + (time.getNano() > 0 ? 1 : 0);
    }
}

package com.example.kestrel;

import java.util.function.LongSupplier;

/**
 * The clock that times leases. {@link System#nanoTime} leaves out a suspend of the machine, which shows as a leap of
 * the date, so such leaps are added. If the date was only set forward, that costs a doubt until the next deadline.
 */
final class Clock {
    static final Clock SYSTEM = new Clock(System::nanoTime, System::currentTimeMillis);

    /** This is above the error of a reading, and below the shortest lease's margin of 15 ms. */
    private static final long LEAP_MICROS = 10_000;
    private static final long LONGEST_READING_MICROS = 1_000;

    private final LongSupplier nanos;
    private final LongSupplier dateMillis;
    private final long originNanos;
    private long dateAheadMicros;
    private long leaptMicros;

    Clock(LongSupplier nanos, LongSupplier dateMillis) {
        this.nanos = nanos;
        this.dateMillis = dateMillis;
        originNanos = nanos.getAsLong();
        dateAheadMicros = dateMillis.getAsLong() * 1000;
    }

    /** Returns a positive reading that never goes back. */
    synchronized long micros() {
        long before;
        long date;
        long after;
        // A pause between the two clocks' readings would look like a leap.
        do {
            before = running();
            date = dateMillis.getAsLong() * 1000;
            after = running();
        } while (after - before > LONGEST_READING_MICROS);
        long leap = date - after - dateAheadMicros;
        dateAheadMicros += leap;
        if (leap > LEAP_MICROS) {
            leaptMicros += leap;
        }
        return 1 + after + leaptMicros;
    }

    private long running() {
        return (nanos.getAsLong() - originNanos) / 1000;
    }
}

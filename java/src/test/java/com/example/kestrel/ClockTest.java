package com.example.kestrel;

import static org.junit.jupiter.api.Assertions.assertEquals;

import org.junit.jupiter.api.Test;

final class ClockTest {
    private long runningMillis = -5_000;
    private long dateMillis = 1_800_000_000_000L;
    private long pauseMillis;
    private final Clock clock = new Clock(() -> runningMillis * 1_000_000, () -> {
        long date = dateMillis;
        pass(pauseMillis);
        pauseMillis = 0;
        return date;
    });

    private void pass(long millis) {
        runningMillis += millis;
        dateMillis += millis;
    }

    @Test
    void aSuspendCountsAndADateThatIsSetBackDoesNot() {
        pass(100);
        assertEquals(100, clock.micros() / 1000);
        dateMillis += 60_000;
        assertEquals(60_100, clock.micros() / 1000);
        dateMillis -= 3_600_000;
        pass(100);
        assertEquals(60_200, clock.micros() / 1000);
    }

    @Test
    void aPauseWithinAReadingCountsOnce() {
        pauseMillis = 3_000;
        assertEquals(3_000, clock.micros() / 1000);
        assertEquals(3_000, clock.micros() / 1000);
    }
}

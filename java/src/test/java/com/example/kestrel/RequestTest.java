package com.example.kestrel;

import static org.junit.jupiter.api.Assertions.assertTrue;

import org.junit.jupiter.api.Test;

class RequestTest {
    @Test
    void aCloseHasTimeForTheLongestTtlAndTheWorkWhateverTheTimeout() {
        assertTrue(new Request("close").patienceMillis(2_000) > 10_000 + 5_000 + 2_000);
    }
}

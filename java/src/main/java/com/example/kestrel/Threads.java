package com.example.kestrel;

import java.lang.System.Logger.Level;

/** The library's own threads. Each outlives any exception or error, and none keeps a program from exiting. */
final class Threads {
    interface Body {
        void run() throws InterruptedException;
    }

    private static final System.Logger LOG = System.getLogger("com.example.kestrel");
    private static final long RETRY_MILLIS = 50;
    private static final long REPORT_NANOS = 10_000_000_000L;

    private Threads() {}

    /** Runs a body in a new thread, under {@link #persist}. */
    static Thread start(String name, Body body) {
        var thread = new Thread(() -> persist(body), name);
        thread.setDaemon(true);
        thread.start();
        return thread;
    }

    /** Runs a body until it returns. It must be able to begin again wherever it has failed. */
    static void persist(Body body) {
        long reportedNanos = System.nanoTime() - REPORT_NANOS;
        while (true) {
            try {
                body.run();
                return;
            } catch (Throwable failure) {
                try {
                    Thread.sleep(RETRY_MILLIS);
                    if (System.nanoTime() - reportedNanos > REPORT_NANOS) {
                        reportedNanos = System.nanoTime();
                        report(true, "the library goes on after a failure in ", Thread.currentThread(), failure);
                    }
                } catch (Throwable e) {
                    // An interrupt only shortens the pause. With a full heap even a constant may fail to load.
                }
            }
        }
    }

    /** Logs a failure, if the log works. */
    static void report(boolean unexpected, String what, Object subject, Throwable failure) {
        try {
            LOG.log(unexpected ? Level.ERROR : Level.DEBUG, what.concat(subject.toString()), failure);
        } catch (Throwable e) {
            // It may lack memory or descriptors too.
        }
    }
}

package com.example.kestrel;

/** The library's own threads, none of which keeps a program from exiting. */
final class Threads {
    interface Body {
        void run() throws InterruptedException;
    }

    private Threads() {}

    static void start(String name, Body body) {
        var thread = new Thread(() -> {
            try {
                body.run();
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
            }
        }, name);
        thread.setDaemon(true);
        thread.start();
    }
}

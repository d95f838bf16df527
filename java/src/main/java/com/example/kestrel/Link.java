package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A session's connection, which carries many calls at once. It sends from a thread of its own, because an interrupt
 * of a thread that writes to a channel closes it.
 */
final class Link {
    static final long PULSE_MILLIS = 50;
    /** A sidecar that answers none of so many pulses is given up. Unlike a clock, a count stops with the program. */
    private static final int UNANSWERED_PULSES = 280;
    private static final int MAX_CALLS = 1 << 16;
    private static final int MAX_BYTES = 256 << 20;
    private static final int CHUNK_BYTES = 64 << 10;
    /** All links share it, so that a late cancel never names a call of the next. */
    private static final AtomicLong LAST_ID = new AtomicLong();

    private record Call(CompletableFuture<JsonElement> result, int bytes) {}

    private final Connection connection;

    // This object's monitor guards the rest.
    private final Map<Long, Call> calls = new LinkedHashMap<>();
    private final Queue<byte[]> unsent = new ArrayDeque<>();
    private long callBytes;
    private boolean ended;
    private boolean pulseDue;
    private long read;
    private int unanswered;

    Link(Connection connection) {
        this.connection = connection;
    }

    /** Numbers and sends a request. Unless it is refused at once, the reading thread completes its result. */
    void call(Request request, CompletableFuture<JsonElement> result) {
        try {
            byte[] line = request.numbered(LAST_ID.incrementAndGet()).line();
            admit(request.id(), line, result);
        } catch (KestrelException e) {
            result.completeExceptionally(e);
        }
    }

    private synchronized void admit(long id, byte[] line, CompletableFuture<JsonElement> result) {
        if (ended) {
            throw new KestrelException(Reason.REFUSED, "the session is closed, or has lost its sidecar");
        }
        if (calls.size() >= MAX_CALLS || callBytes + line.length > MAX_BYTES) {
            throw new KestrelException(Reason.REFUSED, "the session has too many operations unfinished");
        }
        calls.put(id, new Call(result, line.length));
        callBytes += line.length;
        unsent.add(line);
        notifyAll();
    }

    synchronized void tell(Request request) {
        unsent.add(request.line());
        notifyAll();
    }

    /** Sends a sign of life, ahead of the calls that wait. */
    synchronized void pulse() {
        pulseDue = true;
        notifyAll();
        unanswered++;
        if (unanswered > UNANSWERED_PULSES) {
            hangUp();
        }
    }

    void hangUp() {
        connection.close();
    }

    /** Reads until the connection ends. {@code onEnd} comes before the unanswered calls fail. */
    void run(Consumer<JsonObject> onEvent, Runnable onEnd) {
        Threads.start("kestrel-sender", this::send);
        try {
            while (true) {
                take(connection.read(), onEvent);
            }
        } catch (IOException e) {
            // Whatever the cause, the session is over on this connection.
        } finally {
            List<Call> left = end();
            onEnd.run();
            hangUp();
            var error = new KestrelException(Reason.UNKNOWN, "the connection to the sidecar has ended");
            left.forEach(call -> call.result.completeExceptionally(error));
        }
    }

    private void take(JsonObject message, Consumer<JsonObject> onEvent) {
        noteRead();
        if (message.has("event")) {
            onEvent.accept(message);
            return;
        }
        Call call = answered(message.get("id").getAsLong());
        if (message.has("error")) {
            call.result.completeExceptionally(Json.failure(message));
        } else {
            call.result.complete(message.get("result"));
        }
    }

    private synchronized void noteRead() {
        read++;
        unanswered = 0;
    }

    private synchronized Call answered(long id) {
        Call call = calls.remove(id);
        callBytes -= call.bytes;
        return call;
    }

    private synchronized List<Call> end() {
        ended = true;
        notifyAll();
        List<Call> left = List.copyOf(calls.values());
        calls.clear();
        unsent.clear();
        return left;
    }

    private void send() throws InterruptedException {
        try {
            for (byte[] chunk = nextChunk(); chunk.length > 0; chunk = nextChunk()) {
                connection.write(chunk);
            }
        } catch (IOException e) {
            // The reader finds the end too, after the sidecar's last words.
        }
    }

    /** Returns an empty chunk once the link has ended. */
    private synchronized byte[] nextChunk() throws InterruptedException {
        while (unsent.isEmpty() && !pulseDue && !ended) {
            wait();
        }
        var chunk = new ByteArrayOutputStream();
        if (pulseDue) {
            pulseDue = false;
            chunk.writeBytes(new Request("alive").with("clock_us", Clock.SYSTEM.micros()).with("read", read).line());
        }
        while (chunk.size() < CHUNK_BYTES && !unsent.isEmpty()) {
            chunk.writeBytes(unsent.remove());
        }
        return chunk.toByteArray();
    }
}

package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonObject;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.Consumer;

/**
 * A session's connection, which carries many calls at once. It sends from a thread of its own, because an interrupt
 * of a thread that writes to a channel closes it.
 *
 * <p>After a failure in reading or sending, a message may be missing. So any ends the link, with every belief.
 */
final class Link {
    static final long PULSE_MILLIS = 50;
    /** A sidecar that answers none of so many pulses is given up. Unlike a clock, a count stops with the program. */
    private static final int UNANSWERED_PULSES = 280;
    private static final int MAX_CALLS = 1 << 16;
    private static final int MAX_BYTES = 256 << 20;
    private static final int CHUNK_BYTES = 64 << 10;
    /** Of a longer time between pulses, the rest is a pause of the program. Its answers may be in the socket. */
    private static final long LONGEST_PULSE_MILLIS = 1_000;

    private final Connection connection;
    /** Those of the acquires that links have left unanswered, and no sidecar has cancelled. It is the reader's. */
    private final List<String> receipts;
    /** Those that this link's sidecar has yet to cancel, even of answered calls. It is the reader's too. */
    private final Set<String> undoing = new HashSet<>();
    /** The calls that are answered, and wait for their leases to be held. It is the reader's too. */
    private final List<Call<?>> undecided = new LinkedList<>();
    /** It is made while there is memory for it. */
    private final Threads.Body hangUp = this::hangUp;

    // This object's monitor guards the rest.
    private final Map<Long, Call<?>> calls = new LinkedHashMap<>();
    /** An {@code ArrayDeque} that fails to grow would lose all its lines. */
    private final Queue<byte[]> unsent = new LinkedList<>();
    private long callBytes;
    private boolean ended;
    private boolean pulseDue;
    private long read;
    private int unanswered;
    private boolean begun;
    /** For how long the program had run at the last pulse. */
    private long ageMillis;
    private long pulsedMillis = Clock.SYSTEM.micros() / 1000;
    /** No call is due sooner. */
    private long firstDueMillis = Long.MAX_VALUE;

    Link(Connection connection, List<String> receipts) {
        this.receipts = receipts;
        this.connection = connection;
    }

    /** Sends a call. Unless this throws, the reading thread finishes it. */
    void call(Call<?> call) {
        admit(call, call.request.line());
    }

    private synchronized void admit(Call<?> call, byte[] line) {
        if (ended) {
            throw new KestrelException(Reason.REFUSED, "the session is closed, or has lost its sidecar");
        }
        if (calls.size() >= MAX_CALLS || callBytes + line.length > MAX_BYTES) {
            throw new KestrelException(Reason.REFUSED, "the session has too many operations unfinished");
        }
        call.bytes = line.length;
        call.dueMillis = ageMillis + call.request.patienceMillis(connection.timeoutMillis());
        firstDueMillis = Math.min(firstDueMillis, call.dueMillis);
        Long id = call.id;
        try {
            calls.put(id, call);
            unsent.add(line);
        } catch (Throwable e) {
            calls.remove(id);
            throw e;
        }
        callBytes += line.length;
        notifyAll();
    }

    synchronized void tell(Request request) {
        if (!ended) {
            unsent.add(request.line());
            notifyAll();
        }
    }

    /** Has the sidecar give back whatever a call has been or will be granted. */
    void withdraw(Request request) {
        tell(new Request(connection.revised() ? "withdraw" : "cancel").numbered(request.id()));
    }

    /** Sends a sign of life, ahead of the calls that wait, and gives up those that are out of time. */
    void pulse() {
        if (notePulse()) {
            for (Call<?> call : overdue()) {
                var failure = new KestrelException(Reason.UNKNOWN, "the sidecar has not answered in time");
                call.result.completeExceptionally(failure);
            }
        }
    }

    /** Says whether a call may be overdue. */
    private synchronized boolean notePulse() {
        pulseDue = !ended;
        notifyAll();
        unanswered++;
        if (unanswered > UNANSWERED_PULSES) {
            hangUp();
        }
        long nowMillis = Clock.SYSTEM.micros() / 1000;
        ageMillis += Math.min(nowMillis - pulsedMillis, LONGEST_PULSE_MILLIS);
        pulsedMillis = nowMillis;
        return ageMillis >= firstDueMillis;
    }

    private synchronized List<Call<?>> overdue() {
        List<Call<?>> open = calls.values().stream().filter(call -> !call.result.isDone()).toList();
        firstDueMillis = open.stream().mapToLong(call -> call.dueMillis).min().orElse(Long.MAX_VALUE);
        return open.stream().filter(call -> call.dueMillis <= ageMillis).toList();
    }

    void hangUp() {
        connection.close();
    }

    /**
     * Reads until the connection ends. {@code onEnd} comes before the unanswered calls fail. If this throws, call it
     * again to finish the ending.
     */
    void run(Consumer<JsonObject> onEvent, Runnable onEnd) {
        try {
            if (begin()) {
                Threads.start("kestrel-sender", this::send);
                while (true) {
                    take(connection.read(), onEvent);
                }
            }
        } catch (IOException e) {
            // Whatever the cause, the session is over on this connection.
        } finally {
            end();
            onEnd.run();
            hangUp();
            receipts.addAll(undoing);
            undoing.clear();
            for (Call<?> call : unfinished()) {
                if (call.receipt != null) {
                    receipts.add(call.receipt);
                }
                call.fail(new KestrelException(Reason.UNKNOWN, "the connection to the sidecar has ended"));
                forget(call);
            }
        }
    }

    private void take(JsonObject message, Consumer<JsonObject> onEvent) {
        noteRead();
        if (message.has("event")) {
            switch (message.get("event").getAsString()) {
                case "asking" -> find(message.get("call").getAsLong()).receipt = message.get("receipt").getAsString();
                case "undoing" -> undoing.add(message.get("receipt").getAsString());
                case "undone" -> undoing.remove(message.get("receipt").getAsString());
                case "cancelled" -> receipts.clear();
                case "deadline" -> {
                    // One answers each pulse.
                    onEvent.accept(message);
                    decide();
                }
                default -> onEvent.accept(message);
            }
            return;
        }
        Call<?> call = find(message.get("id").getAsLong());
        if (call.finish(message)) {
            forget(call);
        } else {
            undecided.add(call);
        }
    }

    private void decide() {
        for (var each = undecided.iterator(); each.hasNext();) {
            Call<?> call = each.next();
            if (call.decide()) {
                each.remove();
                forget(call);
            }
        }
    }

    private synchronized boolean begin() {
        boolean first = !begun;
        begun = true;
        return first;
    }

    private synchronized void noteRead() {
        read++;
        unanswered = 0;
    }

    private synchronized Call<?> find(long id) {
        return calls.get(id);
    }

    private synchronized List<Call<?>> unfinished() {
        return List.copyOf(calls.values());
    }

    private synchronized void forget(Call<?> call) {
        calls.remove(call.id);
        callBytes -= call.bytes;
    }

    private synchronized void end() {
        ended = true;
        unsent.clear();
        notifyAll();
    }

    private void send() throws InterruptedException {
        try {
            for (byte[] chunk = nextChunk(); chunk.length > 0; chunk = nextChunk()) {
                connection.write(chunk);
            }
        } catch (IOException e) {
            // The reader finds the end too, after the sidecar's last words.
        } catch (Throwable e) {
            Threads.persist(hangUp);
            throw e;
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

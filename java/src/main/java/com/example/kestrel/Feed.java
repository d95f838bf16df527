package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonObject;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Reads a feed, and takes back its word that no home is behind as soon as that runs out. */
final class Feed {
    /** A status with no home behind holds for so long after the moment that it vouches for. */
    private static final long CURRENT_MICROS = 3_000_000;
    /** A call whose statuses have come too late for so long is made again, since the fault may be a clock's. */
    private static final long LATE_MICROS = 8_000_000;
    /** A wait counts no suspend, so none is longer. */
    private static final long LOOK_MICROS = 1_000_000;
    /** The sidecar's clock may be slower than this one by one part in so many. */
    private static final long DRIFT = 1000;
    private static final long NEVER = Long.MAX_VALUE;

    /** These do the reading, so that no silence of the sidecar can leave a status standing. */
    private static final ExecutorService READERS = Executors.newCachedThreadPool(work -> {
        var thread = new Thread(work, "kestrel-feed");
        thread.setDaemon(true);
        return thread;
    });

    private final Path socket;
    private final String prefix;
    private final Map<String, String> cursor;
    private final LongSupplier micros;

    private volatile Connection connection;
    private volatile boolean closed;
    private Future<JsonObject> answer;
    /** This is no later than the sidecar's start of the call, from which it dates each status. */
    private long beganMicros;
    private long heardMicros;
    private long lateSinceMicros;
    private long currentUntilMicros = NEVER;
    private FeedBatch lastStatus;
    private boolean ownersOnly;

    Feed(Path socket, String prefix, Map<String, String> cursor, LongSupplier micros) {
        this.socket = socket;
        this.prefix = prefix;
        this.cursor = cursor == null ? new HashMap<>() : new HashMap<>(cursor);
        this.micros = micros;
    }

    Feed ownersOnly() {
        ownersOnly = true;
        return this;
    }

    Stream<FeedBatch> open(boolean fromNow) {
        call(fromNow);
        return Stream.iterate(next(), previous -> next()).onClose(() -> {
            closed = true;
            connection.close();
        });
    }

    private void call(boolean fromNow) {
        connection = new Connection(socket);
        if (closed) {
            connection.close();
        }
        beganMicros = micros.getAsLong();
        heardMicros = beganMicros;
        lateSinceMicros = NEVER;
        Request request = new Request("feed").with("prefix", prefix).with("cursor", cursor);
        request.with("from_now", fromNow).with("every_status", true);
        if (ownersOnly) {
            request.with("owners_only", true);
        }
        answer = CompletableFuture.completedFuture(connection.ask(request, Reason.REFUSED));
        connection.waitWithoutLimit();
    }

    private FeedBatch next() {
        while (true) {
            FeedBatch batch = step();
            if (batch != null && batch.kind() != FeedBatch.Kind.STATUS) {
                return batch;
            }
            if (batch != null && !batch.equals(lastStatus)) {
                lastStatus = batch;
                return batch;
            }
        }
    }

    /** Returns null if nothing has happened for a while. */
    private FeedBatch step() {
        long now = micros.getAsLong();
        if (now >= currentUntilMicros) {
            return expire();
        }
        if (now - lateSinceMicros > LATE_MICROS) {
            connection.close();
            call(false);
        }
        JsonObject item = read(Math.min(currentUntilMicros - now, LOOK_MICROS));
        if (item == null) {
            return null;
        }
        FeedBatch batch = Json.GSON.fromJson(item, FeedBatch.class);
        batch.advance(cursor);
        return batch.kind() == FeedBatch.Kind.STATUS ? judge(batch, item) : batch;
    }

    private JsonObject read(long waitMicros) {
        if (answer == null) {
            answer = READERS.submit(connection::answer);
        }
        try {
            JsonObject item = answer.get(waitMicros, TimeUnit.MICROSECONDS).getAsJsonObject("item");
            answer = null;
            return item;
        } catch (TimeoutException e) {
            return null;
        } catch (InterruptedException e) {
            connection.close();
            Thread.currentThread().interrupt();
            throw new KestrelException(Reason.REFUSED, "the feed was interrupted", e);
        } catch (ExecutionException e) {
            if (e.getCause() instanceof KestrelException failure) {
                throw failure;
            }
            throw new KestrelException(Reason.REFUSED, "the feed cannot be read: " + e.getCause(), e);
        }
    }

    /** Goes by when a status was made, however long it has waited since for a slow reader. */
    private FeedBatch judge(FeedBatch status, JsonObject item) {
        long now = micros.getAsLong();
        long made = item.get("made_ms").getAsLong() * 1000;
        beganMicros = Math.min(beganMicros + (now - heardMicros) / DRIFT, now - made);
        heardMicros = now;
        long asOf = beganMicros + made - item.get("age_ms").getAsLong() * 1000;
        currentUntilMicros = status.behind() == 0 ? asOf + CURRENT_MICROS : NEVER;
        if (now < currentUntilMicros) {
            lateSinceMicros = NEVER;
            return status;
        }
        lateSinceMicros = Math.min(lateSinceMicros, now);
        return expire();
    }

    private FeedBatch expire() {
        currentUntilMicros = NEVER;
        return new FeedBatch(FeedBatch.Kind.STATUS, "", "", List.of(), Math.max(cursor.size(), 1), List.of());
    }
}

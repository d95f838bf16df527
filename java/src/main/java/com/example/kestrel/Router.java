package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonObject;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;

/**
 * The owners of all the records under a prefix, which the sidecar keeps until the last router is closed. It answers
 * at once, by reads until it has loaded them. It is safe to use from several threads.
 */
public final class Router implements AutoCloseable {
    private final Path socket;
    private final String prefix;
    private final Deque<Connection> idle = new ConcurrentLinkedDeque<>();
    private volatile boolean closed;

    Router(Path socket, String prefix) {
        this.socket = socket;
        this.prefix = prefix;
        call(new Request("router"));
    }

    /** Says whether a change of owner that is over 3 s old may be missing. */
    public boolean behind() {
        return call(new Request("router")).get("behind").getAsBoolean();
    }

    /** Waits until the router is not behind, or fails with {@code REFUSED} after the sidecar's timeout. */
    public void awaitCurrent() {
        call(new Request("router").with("wait", true));
    }

    /** Names a record's owner, and waits for one that is to inherit it. With none it fails with {@code NOT_FOUND}. */
    public Route owner(String key) {
        return reroute(key, 0);
    }

    /** Is like {@link #owner}, after the route with this fence has failed. A dead owner is named until it expires. */
    public Route reroute(String key, long fence) {
        return Json.GSON.fromJson(call(new Request("route").with("key", key).with("fence", fence)), Route.class);
    }

    @Override
    public void close() {
        closed = true;
        dropIdle();
    }

    private void dropIdle() {
        for (Connection each = idle.poll(); each != null; each = idle.poll()) {
            each.close();
        }
    }

    private JsonObject call(Request request) {
        if (closed) {
            throw new KestrelException(Reason.REFUSED, "the router is closed");
        }
        Connection connection = idle.poll();
        JsonObject answer;
        try {
            if (connection == null) {
                connection = new Connection(socket);
                answer = connection.ask(request.with("prefix", prefix), Reason.REFUSED);
            } else {
                answer = connection.askAgain(request.with("prefix", prefix));
            }
        } catch (KestrelException e) {
            if (e.getCause() instanceof IOException) {
                // The sidecar has gone or hangs, so the other connections are no better.
                dropIdle();
            }
            throw e;
        }
        idle.push(connection);
        if (closed) {
            dropIdle();
        }
        return answer.getAsJsonObject("result");
    }
}

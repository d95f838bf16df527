package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonObject;
import java.nio.charset.StandardCharsets;
import java.util.Set;

/** A message to the sidecar. */
final class Request {
    private static final int MAX_BYTES = 8 << 20;
    /** A call that gives up takes up to a second to leave its queue. */
    private static final long LEAVING_MILLIS = 1_500;
    /** These wait for work. The sidecar limits a close, and a link gives up a silent sidecar. */
    private static final Set<String> ENDLESS = Set.of("request", "drain", "close");

    private final JsonObject fields = new JsonObject();
    private long id;

    Request(String call) {
        fields.addProperty("call", call);
    }

    Request with(String name, String text) {
        fields.addProperty(name, text);
        return this;
    }

    Request with(String name, long number) {
        fields.addProperty(name, number);
        return this;
    }

    /** Adds any other value. Null adds nothing. */
    Request with(String name, Object value) {
        try {
            fields.add(name, Json.GSON.toJsonTree(value));
        } catch (IllegalArgumentException e) {
            throw new KestrelException(Reason.INVALID, name + ": " + e.getMessage(), e);
        }
        return this;
    }

    Request about(Lease lease) {
        return with("key", lease.key()).with("fence", lease.fence());
    }

    Request numbered(long number) {
        id = number;
        return with("id", number);
    }

    long id() {
        return id;
    }

    /** Returns how long the call may take, given the time for one that waits for nobody. */
    long patienceMillis(long usual) {
        if (fields.has("timeout_ms")) {
            return fields.get("timeout_ms").getAsLong() + LEAVING_MILLIS;
        }
        return endless() ? Long.MAX_VALUE / 2 : usual;
    }

    boolean endless() {
        return !fields.has("timeout_ms") && (fields.has("wait") || ENDLESS.contains(fields.get("call").getAsString()));
    }

    byte[] line() {
        String text = Json.GSON.toJson(fields) + "\n";
        byte[] line = text.getBytes(StandardCharsets.UTF_8);
        if (line.length > MAX_BYTES) {
            throw new KestrelException(Reason.INVALID, "the request is over the limit of " + MAX_BYTES + " bytes");
        }
        // Half of a surrogate pair becomes "?", which would name another record.
        if (!new String(line, StandardCharsets.UTF_8).equals(text)) {
            throw new KestrelException(Reason.INVALID, "a key or name is not valid Unicode");
        }
        return line;
    }
}

package com.example.kestrel;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;

/** One call of a session. Its first outcome is the one that counts. */
class Call<T> {
    /** All links share it, so that a late cancel never names a call of the next. */
    private static final AtomicLong LAST_ID = new AtomicLong();

    /** A later call may send the request again, under another. */
    final long id = LAST_ID.incrementAndGet();
    final Request request;
    final CompletableFuture<T> result = new CompletableFuture<>();
    /** The length of its line. */
    int bytes;
    /** The age of its link at which it is given up. */
    long dueMillis = Long.MAX_VALUE;
    /** What the next sidecar needs to cancel it, if anything. */
    String receipt;

    private final Function<JsonElement, T> convert;
    private final Beliefs beliefs;
    private final List<?> leaving;

    /** The result is converted before any later message is read. The call may give the leaving leases or lots away. */
    Call(Request request, Function<JsonElement, T> convert, Beliefs beliefs, List<?> leaving) {
        this.request = request.numbered(id);
        this.convert = convert;
        this.beliefs = beliefs;
        this.leaving = leaving;
    }

    void prepare() {
        for (Object each : leaving) {
            beliefs.leave(each, this);
        }
    }

    /** Takes the answer. If it returns false, the outcome is left to {@link #decide}. */
    boolean finish(JsonObject answer) {
        if (answer.has("error")) {
            fail(Json.failure(answer));
            return true;
        }
        settle();
        return take(convert.apply(answer.get("result")));
    }

    boolean take(T converted) {
        result.complete(converted);
        return true;
    }

    /** Gives an answered call its outcome if that is possible by now, and says whether it is over. */
    boolean decide() {
        return true;
    }

    /** Is for a call that the sidecar is done with, or never got. It may be repeated. */
    void fail(KestrelException failure) {
        settle();
        result.completeExceptionally(failure);
    }

    void settle() {
        for (Object each : leaving) {
            beliefs.settle(each, this);
        }
    }
}

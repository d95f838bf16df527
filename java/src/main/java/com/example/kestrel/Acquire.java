package com.example.kestrel;

import com.example.kestrel.KestrelException.Reason;
import com.google.gson.JsonElement;
import java.util.List;
import java.util.function.Function;

/** A call for a lease. It succeeds only once the program has held that, or been told of its recall. */
final class Acquire<T> extends Call<T> {
    /** Null until the call is answered. */
    volatile Lease lease;
    /** Whether the lease has ended first. */
    volatile boolean missed;
    volatile boolean interrupted;

    private final Function<T, Lease> leaseOf;
    private T answered;

    Acquire(Request request, Function<JsonElement, T> convert, Function<T, Lease> leaseOf, Beliefs beliefs) {
        super(request, convert, beliefs, List.of());
        this.leaseOf = leaseOf;
    }

    @Override
    boolean take(T converted) {
        answered = converted;
        lease = leaseOf.apply(converted);
        return decide();
    }

    @Override
    boolean decide() {
        if (lease.state.taken) {
            result.complete(answered);
        } else if (lease.state.ended || interrupted) {
            missed = lease.state.ended;
            String why = missed ? " has ended before it could be held" : " was in doubt when the caller gave up";
            fail(new KestrelException(Reason.UNKNOWN, "the lease of " + lease.key() + why));
        }
        return result.isDone();
    }
}

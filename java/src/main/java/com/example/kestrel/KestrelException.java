package com.example.kestrel;

/** The failure of a call. Every reason but {@link Reason#UNKNOWN} says that it did not and will not take effect. */
public final class KestrelException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why a call failed. */
    public enum Reason {
        /** The request may or may not have taken effect. */
        UNKNOWN,
        /** The fence is not the record's current one: the lease is over. */
        FENCED,
        /** Another session owns the record. */
        HELD,
        /** The record does not exist. */
        NOT_FOUND,
        /** The request is malformed, past a limit, or names an unknown home. */
        INVALID,
        /** The record is not at the expected version. */
        VERSION_MISMATCH,
        /** A record that was to be created exists. */
        EXISTS,
        /** The sidecar's certificate does not allow the request. */
        DENIED,
        /** A new record, or a larger value, would pass an operator's quota. */
        OVER_QUOTA,
        /** Another record has an alias, or is itself at the alias's key. */
        ALIAS_TAKEN,
        /** A pool of numbers has none that is free. */
        NO_NUMBER,
        /** A watch or a feed starts before the oldest change that is kept. */
        COMPACTED,
        /** Any other refusal, such as overload, a cell without a majority, or no sidecar. */
        REFUSED
    }

    private final Reason reason;

    KestrelException(Reason reason, String message) {
        this(reason, message, null);
    }

    KestrelException(Reason reason, String message, Throwable cause) {
        super(message, cause);
        this.reason = reason;
    }

    /** Says what the caller may assume. */
    public Reason reason() {
        return reason;
    }
}

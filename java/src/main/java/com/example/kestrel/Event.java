package com.example.kestrel;

/** A change to a lease. */
public record Event(Kind kind, Lease lease) {
    /** A lease's first event is {@code GRANTED}, and its last {@code RELEASED} or {@code LOST}. */
    public enum Kind {
        /** The lease has come, with the last value and with all of its bundle. */
        GRANTED,
        /** No renewal was confirmed in time. Stop acting. Writes still go out, and the fence decides. */
        DOUBT,
        /** The session was alive after all. */
        RESUMED,
        /** A drain, failback, request, revoke or close wants the record. Finish writing. */
        RECALLED,
        /** The record has been released, handed off or deleted. */
        RELEASED,
        /** The lease has expired or been ended by force, or the sidecar has gone. */
        LOST
    }
}

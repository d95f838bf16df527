package com.example.kestrel;

/** Part of a host, which is reserved for as long as the lease. {@link Lease#delete} gives it back. */
public record Reservation(Answer.Host host, Lease lease) {}

package com.example.kestrel;

/** Part of a host, and the lease of its reservation. {@link Lease#delete} gives it back. */
public record Reservation(Answer.Host host, Lease lease) {}

/**
 * Kestrel's controllers and clients, through {@code kestrel sidecar} on this machine.
 *
 * <p>A {@link com.example.kestrel.Client} reads records and searches for hosts. A {@link com.example.kestrel.Session}
 * owns records: each grant is a {@link com.example.kestrel.Lease}. All three are safe for concurrent use, and fail
 * with a {@link com.example.kestrel.KestrelException}.
 */
package com.example.kestrel;

package com.example.kestrel;

/**
 * Where to send a record's requests. It is a hint: the owner must check its lease, and the fence decides.
 *
 * @param owner {@code name@site}
 * @param behind whether the router may lack changes of owner that are over 3 s old
 */
public record Route(String owner, String address, long fence, boolean behind) {}

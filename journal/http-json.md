# HTTP/JSON from the gRPC services

## The problem

Every service must answer curl under the caller's own certificate. Search, watch and a session's
events are server streams, and a node without replicas has 40 MB in all.

## Options

These were judged from their documentation and source, not measured.

| Option | Against it |
|---|---|
| grpc-gateway's generated proxy, dialling the node's own port | The node would call as itself, and have to pass on the caller's identity in a header that nobody else may set |
| Its generated in-process handlers | They do not support streams, so no search |
| vanguard in front of the gRPC server | It keeps the request's context, but serves message streams only with Connect's binary length prefixes, which curl cannot write or read plainly |
| grpc-gateway's runtime over the services' own descriptors | About 130 lines of ours |

We took the last. `internal/node/jsonapi` sees each service as it is registered and calls its handlers in
the HTTP request's context, so a new method needs no second step and there is one set of access
checks. The library supplies the formats of errors and streams, and the status codes. gRPC
interceptors would not run on this path; the node has none.

Gateways usually ignore unknown fields. Here that would turn a misspelt `expected_version` into an
unconditional write, so they are errors.

## Dead streams

After its node lost power, the Python client waited on a half-open `Events` or `Watch` connection for TCP's two hours. A short TCP
keepalive would find that, but not a paused node or a proxy that has lost its far side. Watching the renewals' barrier would
cover only `Events`. So a stream now carries an empty line each second, and the client gives up after 4 s of silence. The client
asks for the lines with a header, because the 0.3.0 client fails on an empty line.

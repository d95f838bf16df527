package actor

import _ "embed"

// Python is a program that acts through the Python client. It takes its Config as an actor does, with the URL of
// its node as the one address.
//
//go:embed controller.py
var Python string

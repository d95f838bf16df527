package actor

import _ "embed"

// Python is a program that acts through the Python client. It takes its Config as an actor does, with the URL of
// its node as the one address.
//
//go:embed controller.py
var Python string

// PythonMember is a member of the actors' pool behind a sidecar, whose socket is its one address. So is Member.java.
//
//go:embed member.py
var PythonMember string

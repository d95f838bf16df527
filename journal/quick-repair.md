# Quick repair

A group that has lost a region must have a new voter before the next one is lost. So rescues no longer take turns, and copies yield by themselves.

#!/bin/bash
# Usage: BINARY WORKDIR BASE_PORT. Needs python3, curl and 100 ports. Exit 0: holds; 1: fails; 2: the set-up failed.
# journal/remaining-weaknesses.md describes the case. CONTROL=1 leaves its trigger out.
[ $# = 3 ] || { echo "usage: $0 BINARY WORKDIR BASE_PORT" >&2; exit 2; }
exec python3 -B "$(dirname "$0")/case.py" "$@"

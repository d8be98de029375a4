# Fails a test in which any process panics or aborts, though the race may well do without it. Source it with `$target` set.

witness=$target/witness.so
mkdir -p "$target"
# Another harness may be using the last one.
cc -shared -fPIC -o "$witness.$$" .ci/witness.c
mv "$witness.$$" "$witness"

# watch_over FOLDER: all that this shell starts from now on leaves its error output there.
watch_over() {
    mkdir -p "$1"
    export WITNESS=$1 LD_PRELOAD=$witness RUST_BACKTRACE=1
}

# nobody_crashed FOLDER: prints the last words of each process that did.
nobody_crashed() { ! grep -raE -A 40 'panicked at|ended by a fatal signal' "$1"; }

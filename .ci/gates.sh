# What `.ci/quick` and `.ci/run` both demand. Source it after `.ci/steps.sh`, with `$target` and `$skidline` set.

# In a folder of its own, so as not to wait for the tests' lock. Nothing that it builds is worth optimising.
lints() {
    step nice cargo clippy --locked --workspace --all-targets --target-dir "$target/clippy" \
        --config 'profile.dev.package."*".opt-level=0' -- -D warnings
}

# The limits are a little over what these races gave. Lower one when its figure improves.
population() {
    "$skidline" population --races 200 --seed 1
}

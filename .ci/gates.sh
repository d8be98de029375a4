# What `.ci/quick` and `.ci/run` both demand. Source it after `.ci/steps.sh`, with `$target` and `$skidline` set.

# In a folder of its own, so as not to wait for the tests' lock. Nothing that it builds is worth optimising.
lints() {
    step nice cargo clippy --locked --workspace --all-targets --target-dir "$target/clippy" \
        --config 'profile.dev.package."*".opt-level=0' -- -D warnings
}

# The limits are a little over what these races gave. Lower one when its figure improves.
population() {
    "$skidline" population --races 200 --seed 1 \
        --at-most wired.lag=7.3 --at-most wired.lag_p99=13.1 --at-most wired.stall_p99=1.15 --at-most wired.frozen=2.5 \
        --at-most everyone.lag=8.1 --at-most everyone.stall=0.45 --at-most everyone.frozen=9 --at-most everyone.lost_inputs=9.5
}

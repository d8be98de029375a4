# D266. A C or C# program of another release corrupted its memory

**State:** fixed. **Found by:** a tester.

## How it showed
On the library of `5b4cea25`, a C program built for `96d1da74` had its stack overwritten, and the old C# binding crashed Mono.

## Cause
Three structs grew with twelve seats, and the functions that fill them kept their names. Only the changelog said to compile again.

## Fix
A function that takes a struct is exported with the number of the layout, as `skidline_verify_v2`, and the header defines the short name. The old names return `OTHER_BUILD` and touch nothing.
A function that gives the version would not do: no old program calls it. A new program on an old library fails to find its functions.

## Tests
`crates/c/tests/outdated.c`, and `no_struct_changes_unless_the_functions_that_take_one_are_renamed`.

## Cost
Programs built for `5b4cea25` are refused too, since nothing tells them from those of `96d1da74`. Their source needs no change.

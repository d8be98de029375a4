//! Refuses programs that were compiled before any function's name had the number of its structs' layout.
//!
//! Those had two layouts under the same names, so nothing that they pass may be read or written.

use crate::boundary::{Code, guard};

macro_rules! refuse {
    ($($function:ident),*) => {$(
        #[unsafe(no_mangle)]
        extern "C" fn $function() -> Code {
            guard(|| Err(Code::OtherBuild.of(WHY)))
        }
    )*};
}

const WHY: &str = "this program was built for another release of Skidline: \
    compile it again with this library's skidline.h or C# binding";

refuse!(
    skidline_check_determinism,
    skidline_default_config,
    skidline_peer_join,
    skidline_peer_refresh,
    skidline_peer_result,
    skidline_peer_stats,
    skidline_verify,
    skidline_verify_abandonment
);

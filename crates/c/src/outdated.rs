//! Refuses programs that were compiled for an earlier layout of the structs. Nothing that they pass may be read or written.
//!
//! The names with no number are of the two layouts from before there was one.

use crate::boundary::{Code, guard};

macro_rules! refuse {
    ($($function:ident),*) => {$(
        refuse!($function "");
        refuse!($function "_v2");
    )*};
    ($function:ident $layout:literal) => {
        const _: () = {
            #[unsafe(export_name = concat!(stringify!($function), $layout))]
            extern "C" fn refuse() -> Code {
                guard(|| Err(Code::OtherBuild.of(WHY)))
            }
        };
    };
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

// The functions of skidline.h, and the types that hold pointers.

using System;
using System.Runtime.InteropServices;
using System.Text;

namespace Skidline
{
    static unsafe class Native
    {
#if UNITY_IOS && !UNITY_EDITOR
        const string Library = "__Internal";
#else
        const string Library = "skidline_c";
#endif
        const CallingConvention C = CallingConvention.Cdecl;

        public struct Game
        {
            public IntPtr User;
            public UIntPtr StateSize;
            public UIntPtr Seats;
            public IntPtr Start;
            public IntPtr Step;
            public IntPtr Ranking;
            public IntPtr FinishedAt;
            public IntPtr Settled;
            public IntPtr Notice;
            public IntPtr Standings;
            public ulong Buttons;
            public IntPtr Details;
            public byte* Build;
        }

        public struct Transport
        {
            public IntPtr User;
            public IntPtr Send;
            public IntPtr Receive;
        }

        public struct Options
        {
            public byte* KeyPath;
            public byte* RosterPath;
            public byte* DataPath;
            public byte* Listen;
            public Config* Config;
            public Transport* Transport;
            public byte OneThread;
        }

        public static byte[] Utf8(string text) => text == null ? null : Encoding.UTF8.GetBytes(text + "\0");

        public static string Text(byte* text)
        {
            var length = 0;
            while (text[length] != 0) length++;
            return Encoding.UTF8.GetString(text, length);
        }

        public static void Check(Code code)
        {
            if (code != Code.Ok) throw new SkidlineException(code, Text(skidline_last_error()));
        }

        [DllImport(Library, CallingConvention = C)] static extern byte* skidline_last_error();
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_create_key(byte[] path, byte* hex);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_draw_life(byte* hex);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_default_config_v2")]
        public static extern Code skidline_default_config(out Config config);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_check_determinism_v2")]
        public static extern Code skidline_check_determinism(Game* game, uint frames, IntPtr input);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_verify_v2")]
        public static extern Code skidline_verify(byte[] resultPath, byte[] rosterPath, out Statement statement);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_verify_abandonment_v2")]
        public static extern Code skidline_verify_abandonment(byte[] recordPath, byte[] rosterPath, out Abandoned abandoned);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_abandonment_json(ulong peer, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_join_v2")]
        public static extern Code skidline_peer_join(Game* game, Options* options, out ulong peer);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_refresh_v2")]
        public static extern Code skidline_peer_refresh(
            ulong peer, ulong input, byte* previous, byte* current, UIntPtr size, out Refresh refresh);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_read_controls(ulong peer, ulong input);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_result_v2")]
        public static extern Code skidline_peer_result(ulong peer, out Statement statement);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_result_json(ulong peer, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_unsaved(ulong peer, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_seat(ulong peer, out byte seat);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_stats_v2")]
        public static extern Code skidline_peer_stats(ulong peer, out Stats stats);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_reason(ulong peer, byte* text, UIntPtr size);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_leave(ulong peer);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_free(ulong peer);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_abandon(ulong peer);
    }
}

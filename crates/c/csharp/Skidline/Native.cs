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
            public IntPtr Describe;
            public IntPtr Effects;
            public IntPtr Release;
            public byte* Rules;
            public IntPtr Copy;
            public IntPtr Discard;
            public IntPtr Save;
            public IntPtr Load;
            public IntPtr Order;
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
            public byte Trace;
        }

        public struct PartyOptions
        {
            public byte* KeyPath;
            public byte* Name;
            public byte* Build;
            public byte* Listen;
            public byte* ReachedAt;
            public Config* Config;
            public Transport* Transport;
            public uint LoadingWaitMs;
            public byte Capacity;
            public byte CupRaces;
            public byte KeepsInputDelay;
            public byte* Introducer;
            public byte* Certificate;
            public byte HideAddress;
            public byte Trace;
        }

        public struct LeagueOptions
        {
            public byte* Url;
            public byte* LeagueKey;
            public byte* DataPath;
            public byte* Build;
            public byte* Certificate;
            public byte HideAddress;
            public byte Trace;
        }

        public struct Entry
        {
            public byte* Name;
            public byte* Mode;
            public byte* Region;
            public byte* Token;
            public byte* FriendsCode;
            public byte Friends;
            public byte GoesFar;
            public byte* Choice;
        }

        public struct SpectatorOptions
        {
            public byte* Link;
            public IntPtr User;
            public IntPtr MakeGame;
            public byte FeedsNobody;
        }

        /// <summary>An array of C strings, until it is disposed of.</summary>
        public sealed class Texts : IDisposable
        {
            readonly GCHandle[] texts;
            GCHandle list;

            public Texts(string[] items)
            {
                texts = Array.ConvertAll(items, it => GCHandle.Alloc(Utf8(it), GCHandleType.Pinned));
                list = GCHandle.Alloc(Array.ConvertAll(texts, it => it.AddrOfPinnedObject()), GCHandleType.Pinned);
            }

            public byte** Items => (byte**)list.AddrOfPinnedObject();

            public void Dispose()
            {
                list.Free();
                foreach (var text in texts) text.Free();
            }
        }

        public static byte[] Utf8(string text) => text == null ? null : Encoding.UTF8.GetBytes(text + "\0");

        public static string Text(byte* text)
        {
            var length = 0;
            while (text[length] != 0) length++;
            return Encoding.UTF8.GetString(text, length);
        }

        public delegate Code TextCall(ulong handle, byte* text, UIntPtr size, out UIntPtr needed);

        public static string Text(ulong handle, TextCall call)
        {
            for (var size = (UIntPtr)1024; ;)
            {
                fixed (byte* text = new byte[(int)size])
                {
                    Check(call(handle, text, size, out var needed));
                    if ((ulong)needed <= (ulong)size) return Text(text);
                    size = needed;
                }
            }
        }

        public static byte[] Bytes(byte* bytes, int size) => new ReadOnlySpan<byte>(bytes, size).ToArray();

        public static byte Flag(bool flag) => (byte)(flag ? 1 : 0);

        public static void Check(Code code)
        {
            if (code != Code.Ok) throw new SkidlineException(code, Text(skidline_last_error()));
        }

        [DllImport(Library, CallingConvention = C)] static extern byte* skidline_last_error();
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_create_key(byte[] path, byte* hex);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_draw_life(byte* hex);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_default_config_v3")]
        public static extern Code skidline_default_config(out Config config);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_check_determinism_v3")]
        public static extern Code skidline_check_determinism(Game* game, uint frames, IntPtr input);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_find_desync_v3")]
        public static extern Code skidline_find_desync(Game* game, byte** folders, UIntPtr count, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_verify_v3")]
        public static extern Code skidline_verify(byte[] resultPath, byte[] rosterPath, out Statement statement);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_verify_abandonment_v3")]
        public static extern Code skidline_verify_abandonment(byte[] recordPath, byte[] rosterPath, out Abandoned abandoned);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_abandonment_json(ulong peer, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_join_v3")]
        public static extern Code skidline_peer_join(Game* game, Options* options, out ulong peer);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_refresh_v3")]
        public static extern Code skidline_peer_refresh(
            ulong peer, ulong input, byte* previous, byte* current, UIntPtr size, out Refresh refresh);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_read_controls(ulong peer, ulong input);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_result_v3")]
        public static extern Code skidline_peer_result(ulong peer, out Statement statement);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_result_json(ulong peer, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_unsaved(ulong peer, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_responsive_config_v3")]
        public static extern Code skidline_responsive_config(out Config config);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_effects_v3")]
        public static extern Code skidline_peer_effects(ulong peer, Effect* effects, UIntPtr room, out UIntPtr count);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_correction(ulong peer, byte* was, byte* now, UIntPtr size, out int frame);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_peer_proof_json(ulong peer, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_verify_proof_v3")]
        public static extern Code skidline_verify_proof(byte[] proofPath, byte[] rosterPath, out Conviction conviction);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_seat(ulong peer, out byte seat);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_stats_v3")]
        public static extern Code skidline_peer_stats(ulong peer, out Stats stats);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_summary_v3")]
        public static extern Code skidline_peer_summary(ulong peer, out Summary summary);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_reason(ulong peer, byte* text, UIntPtr size);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_peer_holdup_v3")]
        public static extern Code skidline_peer_holdup(ulong peer, out Holdup holdup);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_finish_unranked(ulong peer);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_leave(ulong peer);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_free(ulong peer);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_peer_abandon(ulong peer);
        [DllImport(Library, CallingConvention = C)] public static extern Code skidline_leavers_wait();

        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_check_start_v3")]
        public static extern Code skidline_check_start(Game* game, uint frames, IntPtr input, out ulong check);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_check_poll(ulong check, byte* state, UIntPtr size, out byte passed);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_check_free(ulong check);

        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_feed_open(ulong peer, byte[] introducer, byte[] listen, uint holdBackMs, out ulong feed);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_feed_link(ulong feed, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_feed_free(ulong feed);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_spectator_open_v3")]
        public static extern Code skidline_spectator_open(SpectatorOptions* options, out ulong spectator);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_spectator_refresh_v3")]
        public static extern Code skidline_spectator_refresh(ulong spectator, out Sight sight);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_spectator_states(ulong spectator, byte* previous, byte* current, UIntPtr size);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_spectator_result_v3")]
        public static extern Code skidline_spectator_result(ulong spectator, out Statement statement);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_spectator_free(ulong spectator);

        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_host_v3")]
        public static extern Code skidline_party_host(PartyOptions* options, out ulong party);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_join_v3")]
        public static extern Code skidline_party_join(PartyOptions* options, byte[] invitation, out ulong party);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_closed_invitation(
            byte[] name, byte** keys, byte** addresses, UIntPtr count, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_invitation(ulong party, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_way_back(ulong party, byte* text, UIntPtr size, out UIntPtr needed);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_poll_v3")]
        public static extern Code skidline_party_poll(ulong party, News* news);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_overview_v3")]
        public static extern Code skidline_party_overview(ulong party, Overview* overview);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_last_start_v3")]
        public static extern Code skidline_party_last_start(ulong party, Start* start);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_members_v3")]
        public static extern Code skidline_party_members(ulong party, void* items, UIntPtr room, out UIntPtr count);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_seats_v3")]
        public static extern Code skidline_party_seats(ulong party, void* items, UIntPtr room, out UIntPtr count);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_cup_v3")]
        public static extern Code skidline_party_cup(ulong party, void* items, UIntPtr room, out UIntPtr count);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_table_v3")]
        public static extern Code skidline_party_table(ulong party, void* items, UIntPtr room, out UIntPtr count);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_send(ulong party, byte place, byte[] bytes, UIntPtr size);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_choose(ulong party, byte[] bytes, UIntPtr size);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_set_settings(ulong party, byte[] bytes, UIntPtr size);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_set_ready(ulong party, byte ready);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_start(ulong party);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_start_without(ulong party, byte** keys, UIntPtr count);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_loaded(ulong party);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_sit_out(ulong party);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_party_race_v3")]
        public static extern Code skidline_party_race(ulong party, Game* game, byte[] dataPath, byte oneThread, out ulong peer);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_score(ulong party, ulong peer);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_party_free(ulong party);

        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_league_open_v3")]
        public static extern Code skidline_league_open(LeagueOptions* options, out ulong league);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_league_queue_v3")]
        public static extern Code skidline_league_queue(ulong league, Entry* entry);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_league_leave_queue(ulong league);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_league_poll_v3")]
        public static extern Code skidline_league_poll(ulong league, Bulletin* news);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_league_player(ulong league, byte* hex);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_league_call_v3")]
        public static extern Code skidline_league_call(ulong league, Call* call);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_league_seats_v3")]
        public static extern Code skidline_league_seats(ulong league, void* items, UIntPtr room, out UIntPtr count);
        [DllImport(Library, CallingConvention = C, EntryPoint = "skidline_league_race_v3")]
        public static extern Code skidline_league_race(ulong league, Game* game, Config* config, out ulong peer);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_league_close(ulong league);
        [DllImport(Library, CallingConvention = C)]
        public static extern Code skidline_league_free(ulong league);
    }
}

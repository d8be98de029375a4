// The plain types of skidline.h, which says what each member means. A test keeps the two in step.

using System;
using System.Runtime.InteropServices;

namespace Skidline
{
    public enum Code { Ok, BadArgument, BadHandle, Busy, Io, AlreadyOver, Invalid, Broken, OtherBuild, SeatTaken, NotNow }

    public enum Status
    {
        Lobby, Countdown, Racing, Stalled, Rejoining, Finishing, Finished, Void, Removed, Left, NoQuorum
    }

    public enum EventKind
    {
        LinkUp, LinkDown, Suspended, Readmitted, Removed, Certified, Loaded, Diverged, Dropped,
        OtherSettings, Absent, OutOfSync, NotAdmitted, Unblocked, Undecided
    }

    public struct SeatInput
    {
        public readonly ulong Bits;
        readonly byte counts;

        public SeatInput(ulong bits, bool counts) { Bits = bits; this.counts = (byte)(counts ? 1 : 0); }

        public bool Counts => counts != 0;
    }

    public struct RaceEvent
    {
        public EventKind Kind;
        public byte Seat;
        public int Frame;
    }

    public struct Config
    {
        public byte InputDelay;
        public byte MaxRollback;
        public ushort CheckpointInterval;
        public uint RejoinWindowMs;
        public uint LobbyWaitMs;
        public uint QuorumWaitMs;
        public uint UplinkKbit;
        public byte MaxExtraDelay;
        public Finality Finality;
        public byte MaxLead;
        public Pace Pace;
    }

    public enum Finality : byte { Strict, Trusting, Eager }

    public enum Pace : byte { Full, Half, Adaptive }

    public struct Refresh
    {
        public Status Status;
        public int Frame;
        public float Fraction;
        [MarshalAs(UnmanagedType.U1)] public bool Done;
        [MarshalAs(UnmanagedType.U1)] public bool Unsaved;
        [MarshalAs(UnmanagedType.U1)] public bool Abandoned;
    }

    public enum WatchStatus { Searching, Waiting, Watching, Over, Lost, OtherGame }

    public struct Sight
    {
        public WatchStatus Status;
        public int Frame;
        public float Fraction;
        [MarshalAs(UnmanagedType.U1)] public bool HasState;
        [MarshalAs(UnmanagedType.U1)] public bool Done;
    }

    public enum Stage { Predicted, Confirmed, Cancelled }

    public struct Effect
    {
        public ulong Id;
        public int Frame;
        public Stage Stage;
    }

    public struct Conviction
    {
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] byte[] cheated;

        public bool HasCheated(int seat) => cheated[seat] != 0;
    }

    public struct LinkStats
    {
        public uint RoundTripUs;
        public float Loss;
        [MarshalAs(UnmanagedType.U1)] public bool InTouch;
        [MarshalAs(UnmanagedType.U1)] public bool Doubled;
        [MarshalAs(UnmanagedType.U1)] public bool Relayed;
    }

    public enum Quality { None, Good, Poor, Down }

    public struct LineStats
    {
        public Quality Quality;
        public byte InputDelay;
    }

    public struct Stats
    {
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public LinkStats[] Links;
        public ulong Rollbacks;
        public ulong RolledBackFrames;
        public ulong Stalls;
        public ulong StalledFrames;
        public ulong SentBytes;
        public ulong ReceivedBytes;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public LineStats[] Lines;
    }

    public struct Statement
    {
        [MarshalAs(UnmanagedType.U1)] public bool Finished;
        public byte Cheater;
        public byte Seats;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public byte[] Ranking;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] byte[] removed;
        public int Frame;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = 32)] public byte[] Hash;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public uint[] Charged;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public byte[] Places;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public byte[] Teams;
        public ushort PayloadSize;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxPayload)] byte[] payload;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = 32)] public byte[] Id;
        public byte Racers;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxRacers)] public byte[] Order;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxRacers)] public byte[] OrderPlaces;

        public bool WasRemoved(int seat) => removed[seat] != 0;

        public ReadOnlySpan<byte> Payload => new ReadOnlySpan<byte>(payload, 0, PayloadSize);
    }

    public struct Abandoned
    {
        public int Frame;
        public byte Seats;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public byte[] Ranking;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] byte[] removed;
        public byte Seat;
        [MarshalAs(UnmanagedType.U1)] public bool Left;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] byte[] inTouch;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] public long[] SilentMs;

        public bool WasRemoved(int seat) => removed[seat] != 0;

        public bool WasInTouch(int seat) => inTouch[seat] != 0;
    }

    /// <summary>Whom a race that can't go on is waiting for. LeftMs is -1 if it is not held up, and 0 once their window has passed.</summary>
    [StructLayout(LayoutKind.Sequential)]
    public struct Holdup
    {
        public int LeftMs;
        [MarshalAs(UnmanagedType.ByValArray, SizeConst = Race.MaxSeats)] byte[] missing;

        public bool IsMissing(int seat) => missing[seat] != 0;
    }

    public sealed class SkidlineException : Exception
    {
        public Code Code { get; }

        internal SkidlineException(Code code, string message) : base(message) { Code = code; }
    }

    public struct Summary
    {
        public uint Frames;
        public uint StalledFrames;
        public uint Freezes;
        public uint LongestFreezeMs;
        public uint LagMs;
        public uint Rollbacks;
        public uint DroppedInputs;
        public uint LossPerMille;
        public uint RelayedLinks;
        public uint Rejoins;
        public uint Desyncs;
    }
}

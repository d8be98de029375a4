// The plain types of a league. skidline.h says what each member means, and a test keeps the two in step.

#pragma warning disable 649 // The library writes the fields.

namespace Skidline
{
    public enum BulletinKind { None, Ready, Waiting, HeldUp, Called, CalledOff, LeftQueue, Counted, Saved, Note, Warning, Failed, Closed, QueueLength }

    unsafe public struct Bulletin
    {
        public BulletinKind Kind;
        fixed byte race[65];
        fixed byte text[512];
        public uint Waiting;

        public string Race { get { fixed (byte* it = race) return Native.Text(it); } }

        public string Text { get { fixed (byte* it = text) return Native.Text(it); } }
    }

    unsafe public struct Call
    {
        fixed byte race[65];
        fixed byte mode[65];
        fixed byte season[65];
        public uint Seconds;
        public byte Seats;
        public byte Seat;
        byte isRejoin;
        public Config Config;
        fixed byte seed[32];

        public string Race { get { fixed (byte* it = race) return Native.Text(it); } }

        public string Mode { get { fixed (byte* it = mode) return Native.Text(it); } }

        public string Season { get { fixed (byte* it = season) return Native.Text(it); } }

        public byte[] Seed { get { fixed (byte* it = seed) return Native.Bytes(it, 32); } }

        public bool IsRejoin => isRejoin != 0;
    }

    unsafe public struct Entrant
    {
        fixed byte key[65];
        fixed byte name[65];
        fixed byte choice[65];

        public string Key { get { fixed (byte* it = key) return Native.Text(it); } }

        public string Name { get { fixed (byte* it = name) return Native.Text(it); } }

        public string Choice { get { fixed (byte* it = choice) return Native.Text(it); } }
    }
}

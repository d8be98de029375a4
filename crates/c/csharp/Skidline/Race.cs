using System;

namespace Skidline
{
    /// <summary>What comes before and after a race. A call that fails throws a SkidlineException.</summary>
    public static unsafe class Race
    {
        public const int MaxSeats = 12, MaxDatagram = 1200, MaxPayload = 256, NoFrame = -1, NoTeam = 255;
        public const int MaxChoice = 512, MaxMessage = 2048, NoPlace = 255, MaxRacers = 48;

        /// <summary>A racer is a seat's number, or this for its guest 1 or 2.</summary>
        public static byte Guest(int seat, int number) => checked((byte)(seat + 20 * number));

        /// <summary>Or this, for a bot from 0 to 47.</summary>
        public static byte Bot(int number) => checked((byte)(100 + number));

        /// <summary>Draws a secret key into a new file, and gives its public key as a roster has it.</summary>
        public static string CreateKey(string keyPath)
        {
            byte* hex = stackalloc byte[65];
            Native.Check(Native.skidline_create_key(Native.Utf8(keyPath), hex));
            return Native.Text(hex);
        }

        /// <summary>Draws a life for a roster's "first_lives". This process's first join of that race uses it.</summary>
        public static string DrawLife()
        {
            byte* hex = stackalloc byte[17];
            Native.Check(Native.skidline_draw_life(hex));
            return Native.Text(hex);
        }

        public static Config DefaultConfig()
        {
            Native.Check(Native.skidline_default_config(out var config));
            return config;
        }

        /// <summary>No input delay, and up to 8 frames of rollback. Hide those with Peer.Effects and Peer.Correction.</summary>
        public static Config ResponsiveConfig()
        {
            Native.Check(Native.skidline_responsive_config(out var config));
            return config;
        }

        /// <summary>Plays the game alone, rolling it back on every frame. `inputs` is given a frame and a seat.</summary>
        public static void CheckDeterminism(Game game, uint frames, Func<int, int, ulong> inputs)
        {
            using (var callbacks = new Callbacks(game) { Inputs = inputs })
            {
                var native = callbacks.NativeGame();
                callbacks.Check(Native.skidline_check_determinism(&native, frames, Callbacks.InputPointer));
            }
        }

        /// <summary>Reports the first frame and the fields in which players' states differed, from their data folders.</summary>
        public static string FindDesync(Game game, params string[] folders)
        {
            using (var callbacks = new Callbacks(game))
            using (var names = new Native.Texts(folders))
            {
                var native = callbacks.NativeGame();
                for (var size = (UIntPtr)(1 << 16); ;)
                {
                    fixed (byte* text = new byte[(int)size])
                    {
                        callbacks.Check(Native.skidline_find_desync(&native, names.Items, (UIntPtr)folders.Length, text, size, out var needed));
                        if ((ulong)needed <= (ulong)size) return Native.Text(text);
                        size = needed;
                    }
                }
            }
        }

        /// <summary>Checks a result file, such as result.json in a data folder, trusting only the roster.</summary>
        public static Statement Verify(string resultPath, string rosterPath)
        {
            Native.Check(Native.skidline_verify(Native.Utf8(resultPath), Native.Utf8(rosterPath), out var statement));
            return statement;
        }

        /// <summary>The same for proof.json, which shows cheating that came to light after the finish.</summary>
        public static Conviction VerifyProof(string proofPath, string rosterPath)
        {
            Native.Check(Native.skidline_verify_proof(Native.Utf8(proofPath), Native.Utf8(rosterPath), out var conviction));
            return conviction;
        }

        /// <summary>The same for abandonment.json. That is no result, and any result of the race overrides it.</summary>
        public static Abandoned VerifyAbandonment(string recordPath, string rosterPath)
        {
            Native.Check(Native.skidline_verify_abandonment(Native.Utf8(recordPath), Native.Utf8(rosterPath), out var abandoned));
            return abandoned;
        }
    }
}

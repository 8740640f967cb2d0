/** Files and folders whose names and contents survive a power cut, and checksummed blocks. */
package dev.leasehold.server.disk;

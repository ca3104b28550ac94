//! Data outside the cluster: objects in S3, and files on disks that the workers share.

//! The objects under one prefix of an S3 bucket.
//!
//! **An object is missing only if the server says `NoSuchKey`.** The library takes any 404 for that,
//! also a missing bucket's and a proxy's, and a node replaces what it takes for missing.

use std::fmt;

use async_trait::async_trait;
use futures::{StreamExt, stream, stream::BoxStream};
use object_store::{
    CopyOptions, Error, GetOptions, GetResult, ListResult, MultipartUpload, ObjectMeta,
    ObjectStore, PutMultipartOptions, PutOptions, PutPayload, PutResult, Result, aws::AmazonS3,
    path::Path,
};

/// It only gets and puts.
#[derive(Debug)]
pub(super) struct S3Folder {
    bucket: AmazonS3,
    prefix: Path,
    /// Where releases before 0.4.0 wrote, if that is another place. Their objects stay there.
    encoded_prefix: Option<Path>,
}

impl S3Folder {
    pub(super) fn new(bucket: AmazonS3, prefix: &str) -> S3Folder {
        let encoded = Path::from(prefix);
        // The library cannot name a folder such as `..` as it is written.
        let prefix = Path::parse(prefix).unwrap_or_else(|_| encoded.clone());
        S3Folder { bucket, encoded_prefix: (encoded != prefix).then_some(encoded), prefix }
    }

    async fn get_under(
        &self,
        prefix: &Path,
        name: &Path,
        options: GetOptions,
    ) -> Result<GetResult> {
        let (path, is_head) = (join(prefix, name), options.head);
        let mut answer = self.bucket.get_opts(&path, options).await;
        // The answer to a HEAD has no body, and so does not say what is missing.
        if is_head && matches!(answer, Err(Error::NotFound { .. })) {
            answer = self.bucket.get_opts(&path, GetOptions::new().with_range(Some(0..1))).await;
        }
        match answer {
            Err(Error::NotFound { source, .. })
                if !source.to_string().contains("<Code>NoSuchKey</Code>") =>
            {
                Err(Error::Generic { store: "S3", source })
            }
            answer => answer,
        }
    }
}

fn join(prefix: &Path, name: &Path) -> Path {
    prefix.parts().chain(name.parts()).collect()
}

/// A key may be allowed only one of the two prefixes.
fn gives_nothing(answer: &Result<GetResult>) -> bool {
    matches!(answer, Err(Error::NotFound { .. } | Error::PermissionDenied { .. }))
}

fn unsupported() -> Error {
    Error::NotSupported { source: "a node only gets and puts".into() }
}

impl fmt::Display for S3Folder {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.bucket, self.prefix)
    }
}

#[async_trait]
impl ObjectStore for S3Folder {
    async fn put_opts(&self, name: &Path, bytes: PutPayload, how: PutOptions) -> Result<PutResult> {
        self.bucket.put_opts(&join(&self.prefix, name), bytes, how).await
    }

    async fn get_opts(&self, name: &Path, options: GetOptions) -> Result<GetResult> {
        let answer = self.get_under(&self.prefix, name, options.clone()).await;
        let Some(encoded) = self.encoded_prefix.as_ref().filter(|_| gives_nothing(&answer)) else {
            return answer;
        };
        let earlier = self.get_under(encoded, name, options).await;
        if gives_nothing(&earlier) { answer } else { earlier }
    }

    async fn put_multipart_opts(
        &self,
        _: &Path,
        _: PutMultipartOptions,
    ) -> Result<Box<dyn MultipartUpload>> {
        Err(unsupported())
    }

    fn delete_stream(
        &self,
        _: BoxStream<'static, Result<Path>>,
    ) -> BoxStream<'static, Result<Path>> {
        stream::iter([Err(unsupported())]).boxed()
    }

    fn list(&self, _: Option<&Path>) -> BoxStream<'static, Result<ObjectMeta>> {
        stream::iter([Err(unsupported())]).boxed()
    }

    async fn list_with_delimiter(&self, _: Option<&Path>) -> Result<ListResult> {
        Err(unsupported())
    }

    async fn copy_opts(&self, _: &Path, _: &Path, _: CopyOptions) -> Result<()> {
        Err(unsupported())
    }
}
